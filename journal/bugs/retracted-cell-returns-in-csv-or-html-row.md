# retracted-cell-returns-in-csv-or-html-row

**Found by** an independent check of retractions, which a model ran.

**How it showed.** A retracted row's remark was served again when another cell changed, if the row was written with commas, semicolons or `<td>`.

**Cause.** Only bars and tabs parted cells, and tags were deleted, which joined them.

**Fix.** The reading with plain bounds has a bar for any element that isn't inline, and for a delimiter in a line that looks like a row (`text/fingerprint/delimited.go`):
no space follows its signs, it begins with a key, or its fields have names. To part at every comma was not built, since no sentence with one could then be corrected.

**Test.** `TestACellIsKnownHoweverItsRowIsWritten`, and for the other side `TestTheOtherRowsOfAnExportStayServed`.

**Cost.** Such rows now cost what rows with bars do: a corrected one that keeps a marked cell needs `--reinstate`.
A row with a space after each comma, and neither names for its fields nor a number in its first cell, is still taken for prose.
