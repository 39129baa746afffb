# An interrupted import served a retracted file's new edition, if some of its text had moved too

**Found by** the model that mended [the plain case](interrupted-import-serves-edition-of-retracted-file.md).

**How it showed.** A retracted file was replaced by a reworded one, and its sentence went to a third file. The import was killed before its puts, and its rerun served the reworded file.

**Cause.** The store needs a file's cut before the puts, to tell moved text from a copy. But a recorded cut ends the time in which a folder alone is evidence.

**Fix.** The cut is written twice. Before the puts it has the date of a return, which is a cut to the store and no loss to an import. After them it has the real one.
That holds for every retracted file with a suspect by its folder, so the special case is gone.

**Test.** `TestWhatReplacesARetractedFileIsHeldWhereverItsImportStopsThoughItsTextHasMovedToo`, seen to fail. It stops the import at each write.

**Not chosen.** Cutting the moved sentences first and the rest later leaves nothing for later if all of them have moved.
