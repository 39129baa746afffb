# Moves from folder with many ends stall store

Found by an independent check of who reads what after a move, run by a model. 1,500 moves from under 2,000 ends held up revocations for 35 s.

**Cause.** Every end above a moved thing was compared again for each move.

**Fix.** A folder's ends are compared with a folder's viewers once for a request, and the rest counts towards `TOO_MANY_WALLS`.

**Test.** `TestTheReadsOfMovesGrowWithMovesPlusEnds` and `TestAFoldersMoveReadsNoEndThatLiesElsewhere`.
