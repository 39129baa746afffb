# A merge of a reused id was linked to its former document

Found by an independent check of the operator's tools, run by a model.

**How it showed.** A feed renamed a to b, gave a to a newcomer, and merged both into c. A retraction or wall on c missed a, and a retraction of a missed c.
So did a part's old id, if the part was merged back and split off again.

**Cause.** A line may name all of its document's earlier ids, so the store took a move from a, beside one from b, for the move that had already led to b. It did so even if a had another document by then.

**Fix.** It guesses so only for a move without a time, and only while no `moved_at` has reused the id and the document hasn't come back.

**Test.** `TestAMergeTakesTheDocumentThatAReusedIDHasThen`, `TestAPartThatIsSplitOffAgainClosesItsEarlierID`, and the twin `TestARetractionWithdrawsJustTheOldIDsWhoseDocumentHasComeToItsID`.

The earlier twins merged only into one of the two ids.

**Still open.** Links that 0.3.0 recorded in this way stay as they are.
