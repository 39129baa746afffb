# A filter missed a document whose fingerprints were owed

- **Found by:** An independent check of searches, which a model ran.
- **It showed:** A filter on an innocent phrase missed a visible document, without `partial`.
- **Cause.** Shards indexed no phrase of such a document, so the gateway never saw it.
- **Fix.** They index a placeholder that passes every clause on its key, and the gateway decides once it has compared the value with the retracted text.
  Indexing the phrase itself was not built: an excluding filter would confirm a guess at it. Nor was `partial` for any debt, which would fail unrelated searches.
- **Test.** `TestAnUncheckedPhrasePassesEveryClauseOnItsKey`.
- **Cost.** One more look-up for each clause, and checks of more candidates during a debt. A phrase that is withheld since its text is forgotten still passes no filter.
