# An old edition that comes on the day of the move is served

- **Found by** a check of old editions, which a model ran.
- **It showed** when a copy from before an edit came in the import that saw a paragraph move to a closed folder.
- **Cause.** The copy is taken for a rename, so the paragraph counts as only copied. An honest rename and copy look the same.
- **Fix.** Text that this very import sees cut and pasted counts for [the rule for old editions](../old-editions.md).
- **Tests.** `TestOldEditionsAreClosedAndNoOthers` and `TestAnOldEditionOnTheDayOfTheMoveIsNeverServed`.
- **Cost.** The honest rename and copy is closed too. If the import is cut off after the old edition is put and before the current one is, that is closed as well, until `picket lift`.
