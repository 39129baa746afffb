# bad-row-leaves-moved-document-open

- **Found by** an independent check, which a model ran.
- **How it showed.** Beside a bad row or a misspelt name, a document that had moved to a closer folder kept its old readers.
- **Cause.** The new parent would grant, so it was left out, and the old one did not count as missing.
- **Fix.** The old parent is removed if it gives a viewer that the new one doesn't. Viewers above a walls-only parent count for neither. An import with a bad row, which wrote nothing and so left suspensions and walls undone, now applies what its other rows close.
- **Test.** `TestAMoveBesideABadRowTakesItsReadersAway`, `TestAMoveBesideABadRowCountsNoViewersAboveAWallsOnlyParent`, `TestAnImportAppliesWhatItsGoodRowsClose`.
- **Cost.** Until the file is mended, nobody reads what has moved through a folder, not even those who are viewers of both.
