# A moved file that is restored at its old place has its old readers

- **Found by** work on [stale files that take text back](stale-file-takes-back-text-closed-by-grants.md), which a model did.
- **It showed** when a file was moved to a folder that only grants close, and a backup put it at its old place again. It was served there.
- **Cause.** A file that comes back as it left isn't compared with the other.
- **Tried.** Comparing it. That [hid undeleted files](undeleted-file-with-private-copy-is-hidden.md) of which somebody had a private copy, which is commoner, and whose records are much the same.
- **Fix.** `Transfer.outright` tells a move from a deletion beside a copy. After a move, a stale file at the old place loses the readers that the new place lacks, unless it is a later edition (`undoesMove`).
- **Test.** `TestAMovedFileAtItsOldPlaceIsClosedUnlessItIsALaterEdition`.
- **Cost.** A file that was moved to a closed folder by mistake, and is copied back after an import, needs `picket lift` or `--as-of now`.
- **Left.** A file that is copied before one import and deleted after it counts as deleted, unless [both are unchanged](moved-file-restored-has-old-readers.md).
