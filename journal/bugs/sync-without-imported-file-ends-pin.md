# Sync without imported file ends pin

Found by an independent check of loads, run by a model. A sync that left out an imported file ended the pin on one of its rows.

**Cause.** An import's ends counted only if the sync had some of its rows.

**Fix.** They also count if it lacks a pinned row that the import may have had, by a small filter in the note.

**Test.** `TestASyncThatLeavesOutAnImportedFileEndsNoPin`.

Without the filter, an unrelated import kept an honest rehire out.
