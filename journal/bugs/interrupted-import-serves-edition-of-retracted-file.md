# An interrupted import served what had replaced a retracted file

**Found by** an independent check of the fixes, run by a model.

**How it showed.** A retracted file was replaced by a reworded one under another name. The import was killed before its puts, and its rerun served the new file and listed nothing.

**Cause.** A folder alone is evidence only in the import that first misses a file. The recorded cut ended that, and the retraction would have passed only with the put.

**Fix.** If a retracted file's suspects share only its folder, its cut is recorded after the puts. Until then each import is the first to miss it.

**Test.** `TestWhatReplacesARetractedFileIsHeldWhereverItsImportStops`.

**Cost.** Files that come to that folder before an import has finished are held too.

It missed a file [whose text has moved too](interrupted-import-serves-edition-beside-moved-text.md), and [two more cases](unfinished-import-sheds-retraction-or-expiry.md).
