# expiry-waits-for-embedding-quota

**Found by** a model.

**How it showed.** With the embedding endpoint out of quota, a row with unchanged text and a past expiry stayed in service.

**Cause.** Its expiry went only with its batch, which an edited row failed.

**Fix.** A load that fails for its embeddings then sends its expiries alone, as one that fails for its key does.

**Test.** `TestAnExpiryWaitsForNoEmbedding`.
