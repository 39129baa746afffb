# file-moved-back-into-revoked-folder-stays-hidden

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when a file was moved out of a revoked folder and back: its wall against all staff kept out the folder's own clerk.
- **Cause.** The wall that stood for the revocation was carried like any other.
- **Fix.** [Those walls were undone](../revocations-of-folders.md). The file is withheld instead, which ends when it returns unchanged to the same folder.
- **Test.** `TestAFileThatLeavesARevokedFolderIsWithheldUntilItReturns`.
- **Cost.** If it was edited on the way back, or returns to another subfolder, it stays listed until it is lifted.
