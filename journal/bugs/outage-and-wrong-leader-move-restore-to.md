Outdated by [who dates the log](../dating-the-log.md).

# A wrong leader's clock moves `restore --to` within an outage

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** After an outage of the archive, `restore --to` a time within it is off by the error of a leader's clock.

**Cause.** One entry spans the outage, and is cut by the leader's times.

**Not tried.** It needs [changes that most clocks date](fast-leader-misdates-history.md).

**Script.** `faults/catch-up/outage-and-wrong-leader-move-restore-to.py`.
