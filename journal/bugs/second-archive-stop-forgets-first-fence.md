# Stopping a second archive forgot the first

- **Found by** an independent check of restores, run by a model.
- **It showed** as a cluster that served past the fence of an archive that it had stopped while that was away.
- **Cause.** There was one record for all archives that had yet to be told.
- **Fix.** Each has its own record, and is tried on its own.
- **Test.** `TestASecondStopKeepsWhatTheFirstArchiveIsOwed`.
