# A damaged file at an old name hid the move of its predecessor

- **Found by** an independent check of the fix for damaged files, which a model ran.
- **It showed** when a walled file was renamed, and a half-copied one took its name. The renamed file was served without the wall.
- **Cause.** The damaged file's document counted as unchanged, so no text seemed to have left it.
- **Fix.** It came with [the fix for clauses that move between folders](clause-moved-between-folders-is-served.md): a giver outside the import is read from disk, and one that can't be read counts as having lost the text.
- **Test.** `TestADamagedSuccessorHidesNoMove`.
- **Cost.** None of its own.
