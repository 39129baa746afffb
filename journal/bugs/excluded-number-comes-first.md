# An excluded number came first

**Found** by an independent check of queries, run by a model. `hail -2025` sought 2025.

**Cause.** A minus was an operator only before a letter.

**Fix.** Before a year, a date or a serial number it excludes. Before any other number it may be a sign, so `interpreted` names it. The first fix listed the quantities instead, and an independent check showed that `-18°C` then hid its own chunk.

**Test.** `TestTheGrammarAgreesWithANaiveEvaluator`, on generated queries.
