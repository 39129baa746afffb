# A retracted part was served under an id from before the split

Found by an independent check of the operator's tools, run by a model.

**How it showed.** A feed renamed a to b, and split b, which kept its id. A retraction or expiry of the other part left its text served as a.

**Cause.** The walk back over a document's moves spared the rest of a split, and ended there.

**Fix.** It spares the rest, and goes on to its earlier ids, which are withdrawn and listed.

**Test.** `TestARetractedPartIsWithdrawnUnderAnIDFromBeforeTheSplit`, and the twin `TestARetractionWithdrawsJustTheOldIDsWhoseDocumentHasComeToItsID`.
