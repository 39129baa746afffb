# A late catch-up hid the rest of a split for good

**Found by** an independent check of the fixes, run by a model.

**How it showed.** A feed cut b out of a, and later renamed b to c. A late catch-up withdrew a "until it is put again", but each load skipped it as retracted.

**Cause.** Loads take a withdrawn id with a standing move for a deleted one (`revivesDeletedID`). Two rules of the list withdrew a.
[That for old ids](restore-to-time-serves-old-id-that-was-reused.md) did so for any lost move, which was a regression. The other, `hasMovedOnlyThere`, did so if the split was in the backup.

**Fix.** An id that may be a rest stays in service if reads judge it by the id that has moved, and no text was retracted or deleted on the way (`mayStay`).
If the split is in the backup, both clusters must also have the same version of it, and that id's moves must lead to all its present ids in the old cluster.

**Test.** `TestALateCatchUpKeepsTheRestOfASplitUnlessItsOtherPartWasClosed` and `TestALateCatchUpKeepsARestWhoseOtherPartMovedOnAndJudgesItByThat`.

**Rejected.** Letting every id that is listed as lacking pass the check: the list also names those whose text was retracted under a later id, and a replay would serve that.
