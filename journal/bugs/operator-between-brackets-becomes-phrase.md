# An operator between brackets became a phrase

**Found** by an independent check of queries, run by a model. `)AND(` was read as part of a word.

**Cause.** Brackets were paired by their count, whatever their order.

**Fix.** An operator after a closing bracket starts a new word.

**Test.** `TestTheGrammarAgreesWithANaiveEvaluator`, on generated queries.
