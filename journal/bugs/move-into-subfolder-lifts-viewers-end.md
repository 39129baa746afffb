# Move into subfolder lifts viewers end

Found by an independent check of who reads what after a move, run by a model. A document that went into a subfolder was served to a viewer whose grant above had ended.

**Cause.** Folders above both places were skipped. That is right for a wall, but an end limits only its own grant.

**Fix.** `exclusions_moves.go` judges by every end and revocation on the old path.

**Test.** `TestWhoeverOneRestrictionKeptFromATextStaysOutWhereverItMoves`.

The twin found that an origin which had itself moved excused a reader by its new viewers.
