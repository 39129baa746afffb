# cut-export-walls-the-wrong-user-for-good

**Found by** a model.

**How it showed.** An export was cut after `user:ana` in a wall against `user:anabel`. The sync refused it as cut short, and yet walled Ana off until somebody lifted that.

**Cause.** [A refused sync applies what it states](refused-sync-drops-its-walls-and-suspensions.md), and that took in the very row in which the file was cut.

**Fix.** If refused files seem cut short, or lack the last sync's last row, a last row without a line end states nothing. In other files it still counts, since some programs end every file so.
The first sign alone missed a cut in a revocation.

**Test.** `TestTheRowInWhichAnExportIsCutClosesNothing`.
