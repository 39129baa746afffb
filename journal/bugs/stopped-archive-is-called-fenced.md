# A release called a cluster fenced that had stopped its archive

- **Found by** the work on the fence.
- **It showed** as two clusters that both served.
- **Cause.** `archive stop` left no word in the archive.
- **Fix.** It leaves an object under `stopped/`, which `archive start` deletes. `release` then needs `--owner-off`.
- **Test.** `TestAReleaseKnowsThatNoFenceReachesAClusterThatStoppedItsArchive`.
- **Left.** No word is left by 0.3.0, by a stop that is killed before its last step, or by one that can't reach the archive, which says so. The word comes last, since a stop must work while the archive hangs.
