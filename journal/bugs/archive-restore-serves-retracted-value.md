# A restore served retracted text in metadata

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** after a retraction while the shard was down, and the loss of the site.
- **Cause.** The restore blanked a chunk of which no fingerprints had been taken, so nothing could be compared with it.
- **Fix.** `erasableChunks` lets such text come along. The new cluster marks and erases it as the old one would have.
- **Test.** `TestARestoreComparesRetractedTextThatHadNoFingerprintsYet`.
