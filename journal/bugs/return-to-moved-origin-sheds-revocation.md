# A return to a folder that had moved shed a revocation

- **Found by** an independent check of the fixes, run by a model, with random histories.
- **It showed** when a document left its folder, that moved under an open one in the same load, and the document came back. Its revoked viewer read it.
- **Cause.** The return ended the wall by the folder's name alone. The folder's own move had been judged without the document.
- **Fix.** A wall for an object's own exclusion records all the folders that the object lay under, and a return ends it only under those same ones.
  Elsewhere it goes only if the place lets nobody past the exclusion.
- **Cost.** A wall against a revoked group stays, listed, if the folders above have changed and any other group views them.
- **Test.** `TestTheWallForAThingsOwnRevocationOutlastsAReturnThatPutsItUnderOtherFolders`, and `TestAPlainReturnEndsTheWallAgainstAThingsOwnRevokedGroup` for the other side.
