# Leavers of a widely nested team stopped all revocations

A model found it.

**How it showed.** A feed took 600 people out of a department that was in 10,000 groups, and the store applied nothing else for over ten seconds.

**Cause.** Each leaver walked all the groups above, and asked of each whether it had walls.

**Fix.** Leavers share that walk, across requests too, until one of the records that it read changes (`../leavers-of-wide-groups.md`).

**Test.** `TestLeaversOfAWidelyNestedTeamShareTheWalkThroughItsGroups`, and `TestMemosChangeNothingButTheTime` in `internal/store/state`.
