# Renamed folder with ends fails import

Found by an independent check of who reads what after a move, run by a model. The import of a renamed folder with 300 ends timed out.

**Cause.** Every end above a moved thing was compared again for each move.

**Fix.** A folder's ends are compared with a folder's viewers once for a request, and the rest counts towards `TOO_MANY_WALLS`.

**Test.** `TestTheReadsOfMovesGrowWithMovesPlusEnds` and `TestAFoldersMoveReadsNoEndThatLiesElsewhere`.
