# An older line revived a deleted old id

Found by an independent check of loads, run by a model.

**How it showed.** A line at source_version 5 undid a deletion at 9.

**Cause.** Such an id is withdrawn, and a withdrawal had no source_version.

**Fix.** It stores the deletion's.

**Test.** `TestNoEarlierLineUndoesADeletion`.
