# Feed moves folder and lifts its end

Found by an independent check of who reads what after a move, run by a model. A folder moved below one that its ended viewer views, and he read it again.

**Cause.** Only the ends above what moves were weighed.

**Fix.** Its own count too, and those inside it. An index by parent leads down to them, so that a move reads none that lie elsewhere.

**Test.** `TestWhoeverOneRestrictionKeptFromATextStaysOutWhereverItMoves` and `TestAnEndOfTheLastReleaseHoldsWhenAFolderAboveItMoves`.

The first version took every end without a grant for one that was still being loaded. Two of 6,000 seeds showed that. The store now notes an end that has outlasted its grant.
