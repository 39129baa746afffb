# A replayed feed put walled text at a reused id

Found by an independent check of loads, run by a model.

**How it showed.** A feed renamed a to b, and gave a to a newcomer. Its first file was imported again, replaced the newcomer, and served b's walled or retracted text as a.

**Cause.** A line without `moved_at` was always taken for an edit of the id's present document.

**Fix.** At a reused id, such a line is outdated if it is the very version that left. If it has more of a document that left than of the newcomer, it gets that one's restrictions, as a question.

**Test.** `TestNoReplayShedsTheWallOfADocumentThatHasLeftItsID`, `TestTheVersionThatLeftAnIDDoesNotReplaceItsNewcomer`, `TestAnEarlierDraftAtAReusedIDGetsTheRestrictionsOfItsDocument`, and `TestANewcomerIsEditedWithoutItsTime` for the other side.

Skipping every line without the newcomer's time would lose the edits of a feed that sends a time only once. Asking about every shared sentence would spread walls along a shift with each new footer.
The first version knew no digest of what had left if the newcomer was loaded before the move.

**Cost.** A changed line without its time at a reused id reads the moves from it, and the text of the documents that left.

**Still open.** An earlier draft replaces the newcomer, as any stale line without `source_version` does, and gets only the restrictions that its document has then.
It gets none if it is no more like that document than like the newcomer, or if that has been deleted.
