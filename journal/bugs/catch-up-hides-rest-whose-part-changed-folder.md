# A late catch-up hid the rest of a split whose other part changed folder

**Found by** an independent check of the fixes, run by a model.

**How it showed.** As in [the same folder](catch-up-hides-rest-of-split-for-good.md), every load skipped the rest as retracted.

**Cause.** Copies of denials can't stand for another folder's rules, so the list has a lost move instead. The store follows that only at an id's next put, so the list withdrew every old id, and a load took that for a deletion.

**Fix.** The rest stays in service, and the list adds the new ids to its present ones. Reads then judge it as the old cluster did.

**Test.** `TestALateCatchUpKeepsARestWhoseOtherPartMovedOnAndJudgesItByThat`, which also closes the new id before and after the catch-up.
