# import-before-sync-sheds-folders-revocation

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when a file left a revoked folder for a new one, and the sync that opened that to all staff ran after the import.
- **Cause.** The folder's revocations were weighed only at the move, when the new place had no readers.
- **Fix.** The id keeps the viewers that it had (the derived key `q3`), and is indexed by its folders and its new viewers' groups (`q4`).
  A write that gives one of those a viewer, a parent or a feed's member weighs them again, for the new readers alone.
  If a folder is divided, and one part keeps its name, the other parts no longer pass for it.
- **Options.** Walling whenever the new place has no readers would list every leaver on each moved file, and miss a place that has some.
- **Tests.** `TestAFoldersRevocationsHoldWhetherTheSyncOrTheImportComesFirst`, `TestAPartOfARevokedFolderThatMovesDoesNotPassForIt`,
  and for the other side `TestLaterGrantsThatAPersonMeansKeepNoWall`.
- **Cost.** A few keys for each such id, which stay. A new grant on a folder reads each such id beneath it, and may wall it however long ago it moved.
- **Not covered.** These count as meant: a person's later grant on the id itself or membership, most later grants on the revoked folder under its new name,
  and a membership after the id's wall was lifted.
