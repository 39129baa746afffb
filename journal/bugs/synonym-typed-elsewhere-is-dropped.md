# A synonym that was typed elsewhere was dropped

**Found** by an independent check of queries, run by a model. Two sides each found a document, and their OR none.

**Cause.** A synonym that the query already had was not added, which is right only without operators.

**Fix.** With operators it is always allowed in the word's place.

**Test.** `TestTheGrammarAgreesWithANaiveEvaluator`, on generated queries.
