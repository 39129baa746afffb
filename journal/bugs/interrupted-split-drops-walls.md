# An interrupted split lost its walls

- **Found by** the check of imports, which a model ran.
- **It showed** when the rerun of a killed import served the new file without expiry or wall.
- **Cause.** The old text was replaced first, and the rerun had nothing to compare.
- **Fix.** Links are stored before any put, and the next run finishes those whose text hasn't arrived. See [the options](../links-between-files.md).
- **Test.** `TestRestrictionsFollowEverySentenceThatMoves`.
- **Cost.** A moved sentence takes 4 bytes in its giver's record.
