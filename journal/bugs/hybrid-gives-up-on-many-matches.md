# Hybrid search gave up among many matches

- **Found by** a model that read the code while mending `hybrid-near-miss-hides-matches`. It has no script.
- **It showed** in a test of a shard: of 18,000 matches with the same words, the answer lacked the nearest.
- **Cause.** After several hundred matches, a search assumed less and less similarity of the others, and said nothing.
- **Fix.** That allowance is gone. Every match that may win is looked at.
- **Test.** `TestHybridSearchFindsTheNearestOfVeryManyEqualMatches`.
- **Cost.** The mean is the same. [An earlier measurement](../hybrid-recall.md) put an auditor's p99 in a shard at 17.6 ms without the allowance, and 11.5 with it.
