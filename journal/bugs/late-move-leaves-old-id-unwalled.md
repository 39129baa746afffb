# A late move left its old id without a wall

Found by an independent check of loads, run by a model.

**How it showed.** An old id stayed open if its new id had been walled before the move was loaded.

**Cause.** Only a change at the new id was laid over the old ones.

**Fix.** A rename also lays over them the walls, levels and limits that its later ids have already.

**Test.** `TestAWallReachesAnOldIDWhoseMoveComesLater`.

**Still open.** That leaves out revocations, folders, and a new id that was in service before it named the old one.
