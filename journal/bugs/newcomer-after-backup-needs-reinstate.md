# A file that took a purged file's id needed `--reinstate`

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as an innocent file that no import served.
- **Cause.** The repeated purge left the id retracted as a whole.
- **Fix.** If another file had the id there, and nobody has touched it here, a `vacate` line leaves it withdrawn. Fingerprints keep the purged text out.
- **Test.** `TestAFileThatTookAPurgedFilesNameAfterTheBackupIsServedAgain`.
