# A new edition is hidden after the old one was archived

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when the old one was copied to a closed folder after the new one was last saved.
- **Cause.** The copy's date was taken for that of the old edition.
- **Fix.** It isn't, if the copy was written in its place and the file has sentences that no edition had (`replacesArchived`).
  The sentences alone would serve an older backup of any moved file, and no record has the last edition's date.
- **Test.** `TestAMovedFileAtItsOldPlaceIsClosedUnlessItIsALaterEdition`.
- **Cost.** Beside such a copy, [a recent backup](backup-of-file-moved-by-copy-is-served.md) that no import saw is served. Only Linux's local file systems tell a copy from a move, so elsewhere the new edition stays closed.
