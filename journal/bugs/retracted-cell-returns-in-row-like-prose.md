# retracted-cell-returns-in-row-like-prose

- **Found by** a check of retractions, which a model ran.
- **It showed** when only commas parted a retracted row, and another cell changed.
- **Cause.** The row was taken for prose.
- **Fix.** Every clause is marked: [the rule for text in doubt](../text-in-doubt.md).
- **Test.** `TestWhatARowKeepsIsHeldBackHoweverItIsParted`.
