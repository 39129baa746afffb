# The first time that `archive verify` printed couldn't be restored

**Found** by an independent check of the operator's tools, run by a model. It showed after a take-over.

**Cause.** The time was cut to milliseconds, and so lay before its snapshot. The restore took an earlier one, whose log ends at the take-over.

**Fix.** It is rounded up.

**Test.** `TestTheFirstTimeThatVerifyNamesCanBeRestored`, seen to fail, and the finder's script.
