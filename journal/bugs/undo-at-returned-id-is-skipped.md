# An undo was skipped once a document had been renamed and renamed back

**Found by** an independent check of the fixes, run by a model. No release had it.

**How it showed.** A feed renamed a to b and back, edited it, and undid the edit. That line was skipped as outdated every night, and the deleted text was still served.

**Cause.** The fix for [replays at a reused id](replayed-feed-puts-walled-text-at-reused-id.md) took the document for a newcomer, and its own text for the version that had left.

**Fix.** A departure doesn't count if its document is back at the id, and no part of it has stayed elsewhere.

**Test.** `TestADocumentThatIsBackAtItsIDIsNoNewcomer`, and `TestAWholeDoesNotReplaceThePartThatIsBackAtItsID` for the other side.
