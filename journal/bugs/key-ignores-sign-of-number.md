# A key ignored the sign of a number

**Found** by an independent check of queries, run by a model. `amount:50` found −50.

**Cause.** A value's parts were its bare words.

**Fix.** A number's part has its minus, and a key may stand before one. `state:OR`, `-_src:crm`, `-Year:2026` and `grade:A+` are obeyed too, and `amount:>100` is named.

**Test.** `TestTheGrammarAgreesWithANaiveEvaluator`, on generated queries.
