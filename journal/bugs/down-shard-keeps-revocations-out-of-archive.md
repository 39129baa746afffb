# A shard that was down kept revocations out of the archive

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as an archive that took nothing once 10,000 documents' text was owed.
- **Cause.** Each entry carried the whole list, and failed if that was too long.
- **Fix.** The rest of the list is set aside in objects that entries name, and is taken up as there is room.
- **Test.** `TestARestoreToATimeHasTextThatReachedTheArchiveLater`.
