# cr-txt-of-walls-loads-as-document

- **Found by** an independent check of clients and imports, run by a model.
- **How it showed.** A `.txt` of walls with bare carriage returns became a document.
- **Cause.** `IsCSV` saw a single line.
- **Fix.** It splits at those too, so the file is refused for its line ends, as a `.csv` is.
- **Test.** `TestRowsWithBareCarriageReturnsAreATable`.
