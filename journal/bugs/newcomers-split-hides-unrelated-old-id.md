# A newcomer's split hid an unrelated old id

Found by an independent check of [the rule for old ids](wall-on-new-folder-misses-old-id.md), run by a model.

**How it showed.** A document had passed through an id, whose next document was split. Its first id was then judged by that one.

**Cause.** A line's word that its id stays was applied to the moves of the id's earlier document.

**Fix.** It counts only for the document that has the id.

**Test.** `TestMovesChainByTheirTimes`.
