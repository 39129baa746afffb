# An interrupted import shed a hold

**Found by** an independent check of the fixes, run by a model.

**How it showed.** A file on hold was replaced by a reworded one. The import was killed before its puts and run again, and the new file had no hold.

**Cause.** A hold passes with the put, as a retraction or an expiry does, but [only those two](unfinished-import-sheds-retraction-or-expiry.md) put off the date of the cut.

**Fix.** `passesWithPut` names all three.

**Test.** `TestWhatReplacesAFileOnHoldIsOnHoldWhereverItsImportStops`, which was seen to fail.

**Cost.** Files that come to that folder before an import has finished get the hold too.
