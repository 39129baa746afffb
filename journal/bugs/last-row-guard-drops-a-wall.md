# last-row-guard-drops-a-wall

- **Found by** a test of imports on the running system, which a model ran.
- **How it showed.** The guard against a cut name left out a row that brought a wall or moved a document, and the rest loaded.
- **Cause.** Every membership and parent counted as only opening.
- **Fix.** Such a row is loaded as walls-only.
- **Test.** `TestAMoveInALastLineWithoutAnEndStillLeavesTheOldFolder` and `TestALaterFileThatEndsInANameGrantsItNothing`.
- **Cost.** The moved document is hidden until the line is ended.
