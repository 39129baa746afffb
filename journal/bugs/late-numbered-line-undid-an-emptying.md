# A late numbered line undid an emptying

**Found by** a model, with a script, while testing the first fixes of 0.4.1.

**How it showed.** Wednesday's batch emptied a claim, by a line without `source_version`. Tuesday's numbered line was loaded afterwards, and was served.

**Cause.** A higher number outranked any word, also one that had none.

**Fix.** A word says whether its line had no number, and then only the dates decide. At first a late numbered emptying cleared that, as a model showed; only a later one does now.

**Test.** `TestALateBatchKeepsItsExpiryAndUndoesNoEmptying`.
