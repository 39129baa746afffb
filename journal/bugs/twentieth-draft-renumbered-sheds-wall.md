# The twentieth draft shed its wall

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when `v20` became `v21`, with another sum.
- **Cause.** Among more than 16 alike files, the next number passed for the next letter.
- **Fix.** It is another letter only on evidence of another party or place in a series (`isForAnother`). See [alike files](../alike-files.md).
- **Test.** `TestADraftKeepsItsRestrictionsThoughAllItsFiguresChange`.
- **Cost.** A new letter that differs only in figures may take the restrictions of a deleted one.
