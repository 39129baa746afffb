# A quoted value matched across a list's items

**Found** by an independent check of queries, run by a model. "Bank of America" found "Bank of Scotland" beside "United States of America".

**Cause.** Only pairs of words were asked for.

**Fix.** From three words on, the pairs only choose candidates, whose values are then read. Values of up to eight words have a term for each run, and need no reading. With a term for the whole value alone, an exclusion of 5,000 "Bank of America NA" was refused for its cost.

**Test.** `TestTheGrammarAgreesWithANaiveEvaluator`, on generated queries.
