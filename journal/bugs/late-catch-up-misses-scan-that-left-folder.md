# A late catch-up missed a scan that had left a folder

- **Found by** an independent check of restores and catch-ups, which a model ran.
- **It showed** when the old cluster walled a folder, and a scan left it in the restored one. After OCR it was served.
- **Cause.** News of a folder was carried only along the version store's moves, where a scan has no record.
- **Fix.** It is also carried along the permission store's renames of files and folders, the folders first.
- **Test.** `TestALateCatchUpWallsJustTheScansThatTheOldClusterDid`.
- **Cost.** As for a file with text, all present walls and levels of the old place are copied. The receivers are listed.
