# A draft that was moved over the last edition was hidden

- **Found by** an independent check of [the closing of stale files](stale-file-takes-back-text-closed-by-grants.md), which a model ran. No release had it.
- **It showed** when a draft was published with `mv`, which keeps its date. Nobody could read it. Undoing a folder's rename did the same to its files.
- **Cause.** Any text that a stale file gained over a link counted as taken back, and a vacant id gained all of its text.
- **Fix.** Only sentences count that were recorded as leaving this id, and that the giver's file has once the import is done, under any name.
- **Test.** `TestAFileThatIsMovedOrComesBackKeepsItsFoldersReaders`.
- **Cost.** If the giver is restored too, the clause has the readers of its first file again.
