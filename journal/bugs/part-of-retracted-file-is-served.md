# A part that was copied first and deleted later was served

- **Found by** a check of the journal's own list of gaps, which a model ran.
- **It showed** when a third of a retracted or walled file was served from a longer one.
- **Cause.** So small a part related no files.
- **Fix.** A copy of a file's own sentences is recorded, and its restrictions follow when they leave the original. See [the options](../links-between-files.md).
- **Test.** `TestRestrictionsFollowEverySentenceThatMoves`, `TestWhatAGuessClosedStaysLifted`.
- **Cost.** Files that share a rare sentence by chance can be restricted; the import names them.
