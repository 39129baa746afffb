# A header over two columns of a PDF's table made them one

**Found** by an independent check of clients and connectors, run by a model.

**Cause.** Columns that any text crossed were joined, and the cell's edge was taken for a fraction's bar.

**Fix.** The table is read by its rules. A bar that meets an upright rule is no fraction's.

**Test.** `TestPDFReadsMergedCellsAsHTMLDoes`.
