# A release called a cluster fenced that had stopped its archive

- **Found by** the work on the fence.
- **It showed** as two clusters that both served.
- **Cause.** `archive stop` left no word in the archive.
- **Fix.** It leaves an object under `stopped/`, which `archive start` deletes. `release` then needs `--owner-off`.
- **Test.** `TestAReleaseKnowsThatNoFenceReachesAClusterThatStoppedItsArchive`.
- **Also.** The stop leaves a record, by which the gateways deliver the word later, and obey a fence that came first. `TestAStopThatMissedItsArchiveReachesItLater`.
- **Left.** No word is left by 0.3.0, or by a site that never reaches the archive again. Nothing in the archive tells that from a dead one.
