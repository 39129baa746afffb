# A late night tied a newcomer to the id's last document

**Found** by an independent check of the fixes, run by a model. A feed renamed a to b and gave a to a newcomer, which had a merge the next night. The first night was loaded last. Retracting either document then took the other out of service. [An earlier fix](missed-newcomer-cuts-later-merge.md) had caused it.

**Cause.** The newcomer's late line makes no version. The move was recorded as leaving by the latest one, which was the merge's, so no version was left at which the id's past could end.

**Fix.** `endMoves` points such a move at the last version that may be its own document's, and ends the stay there. It doesn't if that version is from before the id's last reuse, if there is none, or if an earlier move has come to a later one: an end would cut off an old id. Those cases still close both documents.

**Test.** `TestALateNightPartsANewcomerThatHasSinceMergedFromTheDocumentThatLeft`, seen to fail. The twin of late nights looks for leaks after a retraction, and not for innocent documents.
