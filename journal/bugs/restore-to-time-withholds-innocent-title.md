# A restore withheld an innocent title

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a title and metadata that never came back.
- **Cause.** That of [the retracted value](archive-restore-serves-retracted-value.md).
- **Fix.** The same.
- **Test.** `TestARestoreComparesRetractedTextThatHadNoFingerprintsYet`.
