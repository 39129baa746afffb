# An export never withdrew a row that the API had loaded first

**Found by** a model, with a script, while testing the first fixes of 0.4.1.

**How it showed.** An application put a claim with its source's name, and the evening's batch imported it too. No later export that lacked it withdrew it.

**Cause.** The importer took a record with its source's word to be on the roster. Any load writes that word, but only an importer enrols.

**Fix.** A word says whether an importer has given it, and keeps that while the source has the id. Reading the roster for each batch would have been exact too, at a cost in proportion to the source.

**Test.** `TestAnExportWithdrawsAnImportedRowThatAnApplicationLoadedFirst`.
