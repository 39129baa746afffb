# A patched document left searches until it was indexed again

A reading of the index's code, by a model, suggested it. Beside steady patches, 2,107 of 2,930 complete answers counted too few.

**Cause.** A patch makes new content, so the recheck refuses what a shard has, and nothing said so.

**Fix.** [Searches wait for it, or are `partial`](shard-between-retraction-and-its-check-miscounts.md). The same run then had no wrong answer and no partial one.

**Test.** `TestAStaleShardHidesNothingThatWasAlwaysVisible` and `TestEveryShardBeforeAPatchLacksTheDocument`.
