# An exact copy of a form letter inherited nothing

- **Found by** the check of imports, which a model ran.
- **It showed** when an expired letter's copy was served, and a walled one's once the original was deleted.
- **Cause.** An exact copy inherited only from a file with retractions, and its own sentences were too few to count.
- **Fix.** An exact copy is always linked, unless 16 stored files have that very text. See [the options](../links-between-files.md).
- **Test.** `TestAnExactCopyOfAFormLetterInherits`.
- **Cost.** A copy's sentences are recorded, at 4 bytes each.
