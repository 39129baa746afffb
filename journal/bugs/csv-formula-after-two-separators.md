# A formula after two separators was not guarded

- **Found by** the check of holds and audit, which a model ran.
- **It showed** as a CSV cell that began with `=` for a reader that also splits at tabs.
- **Cause.** The pattern let the second separator count as space, so the apostrophe went before it.
- **Fix.** The match begins at the last separator.
- **Test.** `TestNoSeparatorLeavesAFormulaAtTheStartOfACell`.
- **Cost.** None.
