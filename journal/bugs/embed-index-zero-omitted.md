# An answer without an index of 0 was refused

- **Found by** an independent check of the release before, which a model ran.
- **It showed** with a mock that leaves zeros out of its JSON.
- **Cause.** A missing index was taken only in an answer of one vector.
- **Fix.** It is 0. Two such are still refused, as repeated.
- **Test.** `TestAMissingIndexIsZero`.
- **Cost.** None.
