# A hybrid search without words ignored its vector

- **Found by** the check of the index, which a model ran.
- **It showed** as scores of 0, and the first ten documents by id, for a text such as an emoji.
- **Cause.** The similarity's weight was a sum over the terms, and there were none.
- **Fix.** With no terms, the weight is 1. `min_similarity` still applies.
- **Test.** `TestHybridSearchWithoutWordsGoesByTheVector`.
- **Cost.** None.
