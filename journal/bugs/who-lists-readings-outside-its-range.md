# `audit who` listed readings outside its range

**Found** by an independent check of the operator's tools, run by a model. A reading from before a revocation was listed as if it came after.

**Cause.** The walk compared times, but the segments that the index chose were read without it.

**Fix.** Both ask `Walk.Covers`.

**Test.** `TestWhoSawGivesTheSameAnswersFromItsIndex` now compares ranges too.
