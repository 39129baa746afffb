Outdated by [who dates the log](../dating-the-log.md).

# A fast leader dates a backlog, and hides part of an archive's gap

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** If an archive ends while a backlog is shipped, and a leader's clock was ahead, `release` names a gap that begins too late.

**Cause.** `backlogSince` believes a change's time unless that is past the entry's own. It is so only until the outage has lasted as long as the clock is ahead.

**Not tried.** It needs [changes that most clocks date](fast-leader-misdates-history.md).

**Script.** `faults/catch-up/fast-leader-dates-backlog-and-hides-gap.py`.
