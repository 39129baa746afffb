# A late catch-up missed what had entered a walled place and left it again

- **Found by** an independent check of restores, run by a model.
- **It showed** as walled readers who were served, after a catch-up that exited with 0.
- **Cause.** Only the backup's memberships and parents were compared with the present ones.
- **Fix.** Every value that they have had since the restore is.
- **Test.** `TestALateCatchUpWallsOffWhatCameAndLeft`.
- **Left.** If the folder's wall was repeated here by hand, or reached the place through a link made here, the move is named and holds the cluster, but a person must repeat the wall.
