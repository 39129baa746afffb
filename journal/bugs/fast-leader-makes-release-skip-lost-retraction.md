Outdated by [who dates the log](../dating-the-log.md).

# A fast leader makes a release skip lost retractions

**Open.** Found by an independent check of the fixes, run by a model.

**How it shows.** If the version store goes back to disks from when its leader's clock was over an hour ahead, `release` misses the lost retractions, and their text is served.

**Cause.** The search for their traces begins an hour before the gap's time, which is one leader's.

**Not tried.** It could go back by stamps, [as the search for moves does](fast-leader-makes-release-skip-lost-moves.md).

**Script.** `faults/cluster/fast-leader-makes-release-skip-lost-retraction.py`.
