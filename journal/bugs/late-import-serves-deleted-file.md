# A late put served a deleted file

Found by a model that tested the fixes to unchanged loads as a user would, with a script of this name.

An interrupted import's put arrived after a later import had found the file gone. An import confirmed only the files that it found.

An import now saves its root again before it lists the stored files, and every put of a file checks that key (`guardRoot`). A first
version is also checked against confirmations of its id.
Tests: `TestALatePutServesNoFileThatALaterImportFoundGone` and `TestALateFirstLoadIsOvertakenByALoadOfItsExpiry`.

It costs one log entry for each imported root, even if the import then fails its checks. Another import of that root repeats the batches that it has in flight.
