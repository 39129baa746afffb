# A late catch-up hid the rest of a split for good (partly open)

**Found by** an independent check of the fixes, run by a model.

**How it showed.** A feed cut b out of a, and later renamed b to c. A late catch-up withdrew a "until it is put again", but each load skipped it as retracted.

**Cause.** Loads take a withdrawn id with a standing move for a deleted one (`revivesDeletedID`). Two rules of the list withdraw a.
[That for old ids](restore-to-time-serves-old-id-that-was-reused.md) did so for any lost move, which was a regression. The other, `hasMovedOnlyThere`, does so if the split is in the backup.

**Fix, for the first.** An id that may be a rest stays in service if reads judge it by the id that has moved, that gets all of the new id's rules, and no text was retracted or deleted on the way.

**Test.** `TestALateCatchUpKeepsTheRestOfASplitUnlessItsOtherPartWasClosed`.

**Still open.** The split that is in the backup, as the script shows, and a rest whose other part went to another folder or was closed.
Letting every id that is listed as lacking pass the check was rejected, by reading: the list also names those whose text was retracted under a later id, and a replay would serve that.
