# Close cells of a PDF's table ran together

**Found** by an independent check of file formats, run by a model.

**Cause.** Each line's spaces were judged without the other lines.

**Fix.** A space that is wider than a word's parts two cells if a cell of a line nearby begins there. The manual names the limit that stays, for a table in which every row is that close. Letting narrow spaces vouch for each other would cut up any text in a typewriter's font, where they all line up.

**Test.** `TestPDFPartsCloseCellsWhereAnotherRowHasAColumn`, seen to fail.
