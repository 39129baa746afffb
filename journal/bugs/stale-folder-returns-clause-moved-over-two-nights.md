# A stale file brought back a clause that had moved in two steps

- **Found by** a check of the journal's own list of gaps, which a model ran.
- **It showed** when the old copy of an open file served a clause that had since been walled or retracted elsewhere.
- **Cause.** A clause that was only copied wasn't recorded.
- **Fix.** It is recorded, so on its return it brings the restrictions of the files that it has been in. See [the options](../links-between-files.md).
- **Test.** `TestAStaleFolderBringsTheRestrictionsOfAClauseThatMovedInTwoSteps`.
- **Cost.** An import with changed text reads the stored text of the files that it doesn't cover.
