# An ignored note made an ended grant permanent

Found by an independent check of loads, run by a model.

**How it showed.** A row whose note said that access was removed was granted for good.

**Cause.** A list of English words decided which notes may end a grant.

**Fix.** Any note may, unless the operator says `=no-end`. The list is gone.

**Test.** `TestAnIgnoredNoteMayNotEndAGrantInWords`.
