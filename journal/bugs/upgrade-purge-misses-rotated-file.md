# A purge missed a file that 0.1.2 had rotated into a name, and then lost

- **Found by:** An independent check of upgrades, which a model ran.
- **It showed:** A file took a name as another left it, and was deleted. A third took the name. After the upgrade, a purge of the first id left its kept text.
- **Cause.** The upgrade made no link to the name's later versions, since the latest was unrelated. But 0.1.2 recorded no deletions, so that
  said nothing of those before it. The twin had been told to overlook this.
- **Fix.** The link is made, and ends before the latest version (`through`). A converted link is also exact only if its first version is
  still the latest: in a rotation that version is the other file's, and a purge erased it unasked.
- **Test.** `TestAPurgeOfAFileThatRelease012RotatedLeavesTheFilesBeforeAndAfterIt`, and `TestAnActReachesThePlacesThatAnEarlierReleaseRecorded` without its excuse.
- **Cost.** `--also` erases the third file's earlier kept versions from before the upgrade too. It stays in service.
