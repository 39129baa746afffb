# An undeleted file was hidden because somebody kept a copy

Under [the four rules](../traces.md) the file is still closed, but listed, and one release serves it for good. `TestAnInnocentFileIsListedAndServedForGoodAfterOneRelease` replaces the script. The rest describes the importer of 0.2.0.

- **Found by** an independent check of [the closing of stale files](stale-file-takes-back-text-closed-by-grants.md), which a model ran. No release had it.
- **It showed** when an open file with a copy in a closed folder was deleted, and restored unchanged.
- **Cause.** The deletion passes for a move to the copy, so the file seemed to take all its text back from there.
- **Fix.** What a file had when it left its id was not cut out of it, and is not compared.
- **Test.** `TestAFileThatIsMovedOrComesBackKeepsItsFoldersReaders`.
- **Why likeness could not mend it.** Beside a copy that is unchanged, the file is closed: that is also [a move in two steps](moved-file-restored-has-old-readers.md).
