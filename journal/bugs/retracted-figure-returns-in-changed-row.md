# retracted-figure-returns-in-changed-row

- **Found by** a check of retractions, which a model ran.
- **It showed** when a row of a key, a state and an amount was retracted, and the state changed.
- **Cause.** Figures had no marks, since those [blocked corrections](corrected-rate-is-held-back.md).
- **Fix.** A figure is marked with its key, and is a question: [the rule for text in doubt](../text-in-doubt.md).
- **Test.** `TestWhatARowKeepsIsHeldBackHoweverItIsParted`.
