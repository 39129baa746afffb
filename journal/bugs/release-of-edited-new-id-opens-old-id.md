# The release of an edited new id opened its old one

Found by an independent check of loads, run by a model.

**How it showed.** A feed renamed and edited a document. Releasing one user's wall on the new id let another, who was walled off from it, read the old id.

**Cause.** A released move gave present ids only while the old id had the very version that arrived.

**Fix.** Every released move gives them. An old id that had other text is listed as a question of its own.

**Test.** `TestTheReleaseOfANewIDOpensNoOldOne`.
