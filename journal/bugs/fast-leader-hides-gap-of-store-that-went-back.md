Outdated by [who dates the log](../dating-the-log.md).

# A fast leader hides part of the gap of a store that went back

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** If a store goes back to disks from when its leader's clock was ahead, `release` names a gap that begins too late.

**Cause.** The gap begins at the time of the last surviving change, which is its leader's alone. The time floor of that revision isn't kept.

**Not tried.** It needs [changes that most clocks date](fast-leader-misdates-history.md).

**Script.** `faults/cluster/fast-leader-hides-gap-of-store-that-went-back.py`.
