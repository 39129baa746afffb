# import-before-sync-sheds-folders-revocation

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when a file left a revoked folder for a new one, and the sync that opened that to all staff ran after the import.
- **Cause.** At the move, the new place had no readers to compare.
- **Fix.** What leaves a folder whose parent was revoked is [withheld](../revocations-of-folders.md) if its new place has no readers yet.
- **Test.** `TestAFileThatLeavesARevokedFolderIsWithheldUntilItReturns`.
- **Cost.** It needs a lift even if the sync gives the new place only the old one's readers.
- **Not covered.** A revoked viewer, and a new place whose only readers at the move could read the file before.
