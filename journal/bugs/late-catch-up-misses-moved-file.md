# late-catch-up-misses-moved-file

**Found by** the check of recovery, which a model ran.

**How it showed.** Files were retracted, expired or held after the backup, and renamed in the restored cluster. Catch-up restricted only the vacant ids.

**Cause.** It merged records by id, and followed only the old cluster's moves.

**Fix.** It traces each file that has moved here in both clusters, gives our places what theirs have, and links the two for later acts. See [catching up late](../catching-up-late.md).

**Test.** `TestCatchingUpBeforeOrAfterAnImportClosesTheSame`.

**Cost.** A few reads for each file that has moved here.
