# A merged cell in a PDF's table fused the rows beside it

**Found** by an independent check of clients and connectors, run by a model.

**Cause.** Rows were told from where text stands, and a centred cell stands level with a later row.

**Fix.** A ruled table with a merged cell is read by its rules. With rules only between rows, they part the rows, though cells that stand close can still run together. Since this changes wording, such a file is also read as 0.3.0 worded it, so that what was retracted then stays so.

**Test.** `TestPDFReadsMergedCellsAsHTMLDoes`, `TestPDFPartsRowsThatOnlyLevelRulesPart`, `TestAChunkSucceedsTheWordingOfEachRelease`.
