# recheck-keeps-retracted-title

**Found by** the check of clients, which a model ran.

**How it showed.** `recheck` handed back a passage with its title, which had been retracted since.

**Cause.** `Check` answered only for the chunk.

**Fix.** `Check` lists citations in `labels_withheld`, also over MCP, and `recheck` reads those documents again.

**Test.** `TestCheckSaysWhoseTitleIsWithheld`, `test_a_recheck_drops_a_title_that_was_retracted`.

**Cost.** A new field, and one `GetDocument` for each such document.
