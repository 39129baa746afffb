# A folder that was put back lifted the wall of what had joined it

- **Found by** an independent check of the fixes, run by a model, with random histories.
- **It showed** when a document's folder moved into a team's, which went away and came back. The document's revoked viewer, who views the team's folder, read it.
- **Cause.** Both folders had left the same place, and a wall knew only that place's name. So the team's return ended the wall that the other move had made.
- **Fix.** A wall for an object's own exclusion records all the folders that the object lay under, and a return ends it only under those same ones.
  Elsewhere it goes only if the place lets nobody past the exclusion.
- **Cost.** A wall against a revoked group stays, listed, if the folders above have changed and any other group views them.
- **Test.** `TestTheWallForAThingsOwnRevocationOutlastsAReturnThatPutsItUnderOtherFolders`, and `TestAPlainReturnEndsTheWallAgainstAThingsOwnRevokedGroup` for the other side.
