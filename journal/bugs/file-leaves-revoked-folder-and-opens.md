# file-leaves-revoked-folder-and-opens

- **Found by** an independent check of imports, which a model ran.
- **It showed** when a person took `payroll/` out of the share, and a file that was then moved or merged out of it was served.
- **Cause.** A new id got its old id's pins, and its old folders' walls and level, but nothing for those folders' pins.
- **Fix.** The new parent is withheld and listed if it would undo the revocation. [A fix by walls was undone](../revocations-of-folders.md).
- **Tests.** `TestAMoveIsWithheldIfItWouldUndoAFoldersRevocation`, `TestAFolderThatLeavesARevokedOneKeepsItsOwnTeam`, and for the other side
  `TestMovesThatGiveNothingBackCloseNothing` and `TestDeletingACopyInARevokedFolderLeavesTheOriginalServed`.
- **Cost.** The file, or a merge's host, is closed to all of its folder's readers until it is lifted.
