# Two rows in one frame of a PDF were served as one

**Found** by an independent check of file formats, run by a model. An invoice gave "Roof Wall | 10 20".

**Cause.** Two lines that are drawn a column at a time look like cells that wrap. Only three or more were taken for rows.

**Fix.** An amount doesn't wrap. Two lines that run across are rows if a column has a bare amount on each, and no cell goes on with a small letter. Two rows of words alone still can't be told from one that wraps. The first try parted the rows, and `continues` joined them again because they share a box.

**Test.** `TestPDFPartsTwoRowsThatAreDrawnAColumnAtATime`, seen to fail.
