# Text that was cut one night and pasted the next shed its restrictions

- **Found by** a lead from the checks of the release, which a model ran.
- **It showed** when a paragraph of a walled file turned up in a new file a night later, and was served.
- **Cause.** Nothing remembered what an edit took out of a file.
- **Fix.** The record keeps the hashes of the last cut, and 4,096 before it. A file that gains one is linked. See [the options](../links-between-files.md).
- **Test.** `TestRestrictionsFollowEverySentenceThatMoves`, `TestAClauseTakesItsWallThoughDraftsOfItsFileKeepIt`, `TestEndlessEditsKeepARecordBoundedAndSaySo`.
- **Cost.** Up to 16 KiB in a record, and 4 bytes a sentence of the last cut. Older cuts are forgotten, with a warning.
