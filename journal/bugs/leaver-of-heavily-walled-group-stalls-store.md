# Leaver of heavily walled group stalls store

Found by an independent check of who reads what after a move, run by a model. Revoking one member of a group with 60,000 walls held up other writes for seconds.

**Cause.** Every wall was copied to the leaver in one entry.

**Fix.** Past 10,000 walls the leaver keeps a walls-only membership instead, which `picket lift` lists.

**Test.** `TestALeaverWithTooManyWallsToCopyStaysBehindThem`.
