# The repeat of an applied patch was refused

Found by an independent check of loads, run by a model.

**How it showed.** The document had grown meanwhile.

**Cause.** The plan failed before the store was asked for a receipt.

**Fix.** A plan that fails looks for one.

**Test.** `TestARepeatedPatchGetsItsAnswerThoughItNoLongerFits`.
