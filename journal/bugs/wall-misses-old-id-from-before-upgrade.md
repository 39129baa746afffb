# A wall missed an old id from before the upgrade

Found by an independent check of loads, run by a model.

**How it showed.** A user who was walled off from a feed's new id read the old one, if 0.3.0 had loaded the move.

**Cause.** Only a new move wrote the link backwards.

**Fix.** [The rule for old ids](wall-on-new-folder-misses-old-id.md). Steps of the version store apply it to earlier moves, and `upgrade finalize` waits for them. Deriving links backwards in the permission store came first, and missed earlier walls, merges and the middle of chains.

**Test.** `TestTheLastReleasesOldIDsGetTheirPresentOnesOnceAnUpgradeIsFinal`.
