# A reinstatement beside a shard that is down is undone by the next load

**Open.** Found by an independent check of the core, run by a model.

**How it shows.** Text that is reinstated under a feed's new id, while the shard that had it is down, is held back again by the next load..

**Cause.** `settleInherited` takes over all of the old id's fingerprints. Unlike `payEarlier`, it doesn't lift those that the latest version serves.

**Not tried.** The same inference in `payEarlier` [has just leaked](merge-beside-down-shard-lifts-retraction.md), so it should wait for a record of what was reinstated.

**Script.** `faults/sources/reinstatement-beside-down-shard-is-undone.py`.
