# A draft shed its wall though it kept its name

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when the three figures of a short draft changed as it moved.
- **Cause.** Three changed sentences passed for a form filled in anew.
- **Fix.** It is another letter only on evidence of another party or place in a series (`isForAnother`). See [alike files](../alike-files.md).
- **Test.** `TestADraftKeepsItsRestrictionsThoughAllItsFiguresChange`.
- **Cost.** A new letter that differs only in figures may take the restrictions of a deleted one.
