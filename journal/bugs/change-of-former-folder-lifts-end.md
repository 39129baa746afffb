# A change of a former folder lifted an end

**Found by** an independent check of moves, run by a model.

**How it showed.** A document went to staging. Its empty folder was refiled or reused. The document went on, and an ended viewer read it.

**Cause.** An origin was judged by its present parents and viewers.

**Fix.** An origin keeps its path, and a folder that has been left numbers the viewers who come later, so that they can be left out.
A copy of the viewers for each origin would have cost moves times viewers.

**Test.** `TestAChangeOfAFormerFolderLiftsNoEnd`.

**What is left.** Memberships, and the rows of those who had one at the folder before, are read as they are now.
