# A prefix made a phrase optional

**Found** by an independent check of queries, run by a model. `"storm surge" subsid*` found chunks without the phrase.

**Cause.** Loose text and prefixes were always joined by OR.

**Fix.** Beside a phrase a prefix only adds to the score, as a word does.

**Test.** `TestTheGrammarAgreesWithANaiveEvaluator`, on generated queries.
