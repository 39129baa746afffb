# A quoted value matched across a list's items

**Found** by an independent check of queries, run by a model. "Bank of America" found "Bank of Scotland" beside "United States of America".

**Cause.** Only pairs of words were asked for.

**Fix.** From three words on, the pairs only choose candidates, whose values are then read. A term for the whole value spares most of that reading.

**Test.** `TestTheGrammarAgreesWithANaiveEvaluator`, on generated queries.
