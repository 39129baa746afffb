# A team could not be taken out of a widely walled group

A model found it.

**How it showed.** 700,000 documents had a wall against the contractors. A feed's removal of one nested group held the store for 20 s, and was then refused as too large, so the team read on.

**Cause.** A group that left got a copy of every wall, with no bound.

**Fix.** Past 1,000 copies for one user or group, a request keeps a walls-only membership instead, also for a member's new name (`../leavers-of-wide-groups.md`).

**Test.** `TestATeamsLeavingCostsTheSameWhateverWallsTheGroupHas` and `TestOneLeaverGetsABoundedNumberOfCopiesOfManyGroupsWalls`, in `internal/store/permissions/leavers_test.go`.
