# A wall missed an old id from before the upgrade

Found by an independent check of loads, run by a model.

**How it showed.** A user who was walled off from a feed's new id read the old one, if 0.3.0 had loaded the move.

**Cause.** Only a new move wrote the link backwards.

**Fix.** The first writes after the upgrade derive those from the links forwards, 10,000 each.

**Test.** `TestAWallReachesAnOldIDThatTheLastReleaseLinked`.

**Still open.** An old link doesn't tell a merge, or the middle of a chain in one import, from the rest of a split. A wall misses those old ids, and those that no write had reached yet.
