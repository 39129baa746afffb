# Releasing a store ignored what the archive had

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a revoked user who read again.
- **Cause.** That release never read the archive.
- **Fix.** It refuses if the archive has, or may have, writes that the store has lost. It doesn't bring them in: that takes a restore.
- **Test.** `TestAStoreIsNotReleasedWithoutWhatItsArchiveHas`.
