# An import that didn't put a reworded file shed its retraction or expiry

**Found by** the model that mended [the interrupted import](interrupted-import-serves-edition-beside-moved-text.md), looking for the same mistake.

**How it showed.** A key for documents alone left out the file that had replaced a retracted one, and said to finish with another key. That one served it, on a real cluster.
In a test, so did the rerun of an interrupted import, if the old file had expired.

**Cause.** The first recorded the loss though it had skipped the put. In the second the old document is withdrawn before the puts, and no later import took it to vanish.

**Fix.** A cut gets its date only from an import that has left no file to another key. Until then a withdrawn document counts as vanishing too.

**Test.** `TestWhatReplacesARetractedFileIsHeldThoughAKeyForDocumentsHasLeftItOut` and `TestWhatReplacesAnExpiredFileIsHeldWhereverItsImportStops`. Both cases were seen to fail.

**Cost.** Files that come to that folder meanwhile are held too.
