# An excluded number came first

**Found** by an independent check of queries, run by a model. `hail -2025` sought 2025.

**Cause.** A minus was an operator only before a letter.

**Fix.** Before a year, a date or a code it excludes. Before a quantity it may be a sign, so `interpreted` names it.

**Test.** `TestTheGrammarAgreesWithANaiveEvaluator`, on generated queries.
