# A locked file that moved with its folder shed its own end

- **Found by** an independent check of loads and keys, run by a model.
- **It showed** when a file that had never been readable moved with its folder, and was then unlocked. A viewer whose access to it had ended read it by the new place.
- **Cause.** A file without text has a walls-only parent, so its move seemed to let nobody in. Its unlocking is no move.
- **Fix.** A parent that only waits for the file's text counts as granting when the move is judged.
- **Test.** `TestAFileWithoutTextKeepsItsRevocationWhenItMovesWithItsFolder`.
