# A standby that was finalized first shed ends at the next move

**Found** by an independent check of the fixes to restores, run by a model. It made two finds, both in the order that the changelog prescribes.

**Cause.** Two fixes of the same hour didn't know of each other. `upgrade finalize` had come to note earlier moves, and so set `BelowBuilt1` behind a standby's gate. I had left that mark out of those that a replay takes back, having reasoned that only a client could set it. And nothing noted the moves that were replayed afterwards.

**Fix.** A replay of format 5 takes both marks back. Earlier moves are noted at the end of each replay, and at `upgrade finalize` only if the gates are open. My first form left that to the release, and a further check, run by a model, shed an end with a sync before it.

**Test.** `TestAClusterThatFinalizesBeforeItsReleaseMissesNothing`, seen to fail, and both of the finder's scripts.
