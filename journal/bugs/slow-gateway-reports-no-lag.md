Outdated by [who dates the log](../dating-the-log.md).

# A slow gateway reports no lag

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** A gateway whose clock is behind gives the archive's lag as 0 while the archive is away. `status` fails for that clock, and warns of the archive.

**Cause.** It subtracts [the agreed time](fast-clock-hides-the-archives-gap.md) of the last entry from its own clock. That fix caused this.

**Not tried.** The gateway could keep its clock's offset from the last agreed time.

**Script.** `faults/catch-up/slow-gateway-reports-no-lag.py`.
