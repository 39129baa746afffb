# A long draft shed its wall when it was filed

- **Found by** an independent check of the importer, which a model ran.
- **It showed** when two of its figures changed as it moved, and its earlier drafts were in another folder.
- **Cause.** It passed for another letter from their form, so a correct link was taken back.
- **Fix.** It is another letter only on evidence of another party or place in a series (`isForAnother`). See [alike files](../alike-files.md).
- **Test.** `TestADraftKeepsItsRestrictionsThoughAllItsFiguresChange`.
- **Cost.** A new letter that differs only in figures may take the restrictions of a deleted one.
