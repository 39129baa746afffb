# A key ignored the sign of a number

**Found** by an independent check of queries, run by a model. `amount:50` found −50.

**Cause.** A value's parts were its bare words.

**Fix.** A number does not match a value that is its negative, and a key may stand before a minus. Putting the sign into the terms was tried first: an independent check showed that `subject:4417` then missed "Invoice -4417", and that an upgrade lost matches. `state:OR`, `-_src:crm`, `-Year:2026` and `grade:A+` are obeyed too, and `amount:>100` is named.

**Test.** `TestTheGrammarAgreesWithANaiveEvaluator`, on generated queries.
