# A late merge replaced a newcomer

**Found** by an independent check of the fixes, run by a model. A feed merged b into a, renamed a to c, and gave a to a newcomer. The first two nights were loaded last. The merge replaced the newcomer, and a served its text after c was retracted. 0.3.0 has it too.

**Cause.** A line was known to be from before its id's reuse only through a stored move away from the id, which had not come yet.

**Fix.** A line that tells of a move, merge or split from before the id's last reuse is outdated, unless its `source_version` is higher. Its moves still apply.

**Test.** `TestALateMergeLeavesANewcomerItsText`, seen to fail.
