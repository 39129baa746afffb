# A stop word beside OR emptied a search

**Found** by an independent check of queries, run by a model. `flood OR the storm` found neither.

**Cause.** "the" was taken for the operand.

**Fix.** Stop words between an operator and what it joins are dropped, on either side. Those that may be nouns or names stay.

**Test.** `TestTheGrammarAgreesWithANaiveEvaluator`, on generated queries.
