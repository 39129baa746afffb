# catch-up-from-store-that-went-back-destroys-backup

**Found by** an independent check of the operator's tools, which a model ran.

**How it showed.** Older records of a store that had gone back withdrew the backup's versions.

**Cause.** Every record of another history counted as later.

**Fix.** Records from before the fork are not later, and a lower number withdraws nothing unless it has a new retraction. A permission store that went back still takes away the backup's later grants, with exit 1. See [catching up late](../catching-up-late.md).

**Test.** `TestAnEarlierVersionFromAnotherHistoryWithdrawsNothing`.

**Cost.** None.
