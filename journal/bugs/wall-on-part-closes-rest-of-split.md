# A wall on one part closed the rest of a split

Found by an independent check of loads, run by a model.

**How it showed.** The part that kept the id was closed, and not listed, if its line had come in an earlier import.

**Cause.** Only the lines of the move's own import told the permission store that the old id stays.

**Fix.** A move also reads that from the old id's record.

**Test.** `TestAWallOnAPartStaysOffARestWhoseLineCameEarlier`.
