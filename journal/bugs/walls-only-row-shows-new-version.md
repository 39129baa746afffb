# walls-only-row-shows-new-version

- **Found by** the check of imports, which a model ran.
- **How it showed.** A user read a new version before the `member_walls` row that ended her grant was written.
- **Cause.** The row was ordered with the joins.
- **Fix.** It is ordered with the leavers.
- **Test.** `TestAWallsOnlyRowEndsAGrantBeforeDocumentsAreReplaced`.
- **Cost.** None.
