# unreadable-subfolder-stops-every-import

**Found by** a model.

**How it showed.** One subfolder that the import's account couldn't open failed every import, so deleted files stayed served and new walls weren't applied.

**Cause.** The walk ended at its first error.

**Fix.** Such a folder lies outside the import, and is named. Its documents stay as they were last read, and if it has any, the import exits with 1 after loading the rest.

**Test.** `TestAFolderThatCannotBeOpenedStopsNoOtherWork`.
