# A late catch-up hid a scan that had gained text

- **Found by** an independent check of restores and catch-ups, which a model ran.
- **It showed** when a scan came or was renamed after the backup, and gained text in the restored cluster. The catch-up hid
  it from everyone until `picket lift`. No release had it.
- **Cause.** `--folders` gives a file without text a walls-only parent. The catch-up took that for a restriction, and repeated it by hand.
- **Fix.** If both clusters have a file's parent from `--folders` alone, and the old one has no stricter pin, ours stays.
- **Test.** `TestALateCatchUpWallsJustTheScansThatTheOldClusterDid`.
- **Cost.** None.
