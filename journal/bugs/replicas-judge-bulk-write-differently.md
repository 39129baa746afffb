# Replicas of the permission store judged a bulk write differently

**Found** by an independent check of the core, run by a model. With no fault at all, one replica applied a large write that another refused as late, and after a change of leader an acknowledged revocation was gone.

**Cause.** A rehearsal handed two of its guard's fields to the entry, and not the third, the values that the command sets. Two commands that set the same value are not late for each other, so only a replica that had rehearsed refused.

**Fix.** All that a guard learns is one struct, which is handed on whole, from protocol 7. Until then an upgraded leader asks for no rehearsal. Replicas that already differ are not mended by this: the changelog has the step.

**Test.** `TestARehearsalChangesNothingButTheTime` compares a rehearsing state with a plain one. Its machine never called `Sets`, which is how this got in. Now it does, and fails without the fix.
