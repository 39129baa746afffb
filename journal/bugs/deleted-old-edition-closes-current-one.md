# A deleted old edition closes the current one

- **Found by** a check of old editions, which a model ran.
- **It showed** when a closed edition was deleted on the day that the current file was renamed. That file was hidden.
- **Cause.** `matchEarlierParts` takes the edition to have moved to the new name too.
- **Fix.** That guess reaches the permission store only once the renamed file is in its folder (`Carry.Joins`). It is then a merge, as it is without the rename, and walls still follow.
- **Tests.** `TestOldEditionsAreClosedAndNoOthers`, and `TestARenamedFileTakesTheWallOfACopyThatIsDeletedThatDay` for the other side.
