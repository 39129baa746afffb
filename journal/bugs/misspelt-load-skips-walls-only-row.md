# misspelt-load-skips-walls-only-row

- **Found by** a test of imports on the running system, which a model ran.
- **How it showed.** A misspelt load left out a walls-only row that ended a grant.
- **Cause.** The row counted as joining.
- **Fix.** Over the same link, it is a closing.
- **Test.** `TestAWallsOnlyRowEndsAGrantBeforeDocumentsAreReplaced`.
- **Cost.** None.
