# A prefix missed a word with a digit

**Found** by an independent check of queries, run by a model. `covid*` missed "COVID19".

**Cause.** The vocabulary left out every word with a digit.

**Fix.** It lists every word that begins with three letters. That is postings 9. Postings 8 are searched until they are made again, and once the upgrade is final such an answer to a prefix or a key is `partial`.

**Test.** `TestTheGrammarAgreesWithANaiveEvaluator`, on generated queries.
