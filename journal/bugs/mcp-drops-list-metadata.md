# MCP's results lacked lists

- **Found by** an independent check of the release before, which a model ran.
- **It showed** as a document's `perils` missing from `search` and `get`.
- **Cause.** The tools didn't copy them.
- **Fix.** Both return `metadata_lists`.
- **Test.** `TestMCPTakesOnlyTokensForPicketAndNamesItsSnapshots`.
- **Cost.** None.
