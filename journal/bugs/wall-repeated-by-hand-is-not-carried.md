# A wall that was repeated by hand didn't reach what had left

- **Found by** an independent check of the fixes to catch-up, run by a model.
- **It showed** when a feed moved a document out of a folder, and the operator then repeated the folder's lost wall. The catch-up named the move, and copied no wall.
- **Cause.** It copied only the walls that were in its list, and the list has only what this cluster lacks.
- **Fix.** It takes every restriction that the old cluster has made since the backup, if it is listed or a client has made it here too.
- **Test.** The cases `repeated` and `again` of `TestALateCatchUpKeepsOutWhomAnEarlierOneWouldHave`.
