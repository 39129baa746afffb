# A large question could not be released

Found by an independent check of loads, run by a model.

**How it showed.** With 3,000 files the write passed 128 MiB.

**Cause.** The giver's record was saved once for each.

**Fix.** It is saved once.

**Test.** `TestTheWorkForATakerDoesNotGrowWithTheOthers`.
