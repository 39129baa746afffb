# deletion-of-an-old-id-leaves-its-document-served

**Found by** a model.

**How it showed.** A feed deleted a claim under its old id after the move, and it stayed served under the new one.

**Cause.** Every deletion of an ended id was taken for the other half of its move, since many feeds send one.

**Fix.** A deletion retracts the document if it shows itself to be later: it has a higher `source_version` than the document, which has moved unchanged, and its import has no line for the new id. Without versions, or after an edit or a merge, the two still can't be told apart, and the import warns.

**Test.** `TestALaterDeletionOfAnOldIDReachesItsDocument`.
