# A shift of ids spread one wall to all later ids

- **Found by:** An independent check of the fixes to feeds' moves, which a model ran.
- **It showed:** A feed shifted 20 ids by one. One had a wall, and its user then read 1 of them.
- **Cause.** Each copy read its old id after the copy before had added to it, and so did every repeat, on later nights too.
- **Fix.** A copy for a newcomer notes what each slot was, and the text that leaves takes that. A finished move from an id that
  another document has moved to isn't sent again. See [a feed's move](../a-feeds-move.md).
- **Test.** `TestEachRestrictionFollowsItsOwnTextThroughAShift`, and `TestAWallThatGoesUpDuringAShiftFollowsTheTextThatLeaves` for the other side.
- **Cost.** Two fields of a copy, and a key for each slot that a shift closes. An id keeps the walls of the text that has left it.
  Retracted text can't be compared, so the two ids after it may get their neighbours' walls.
