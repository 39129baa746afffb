# revoked-folder-moved-back-stays-hidden

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when a folder with a revoked viewer was moved and put back: it stayed cut off from its parent.
- **Cause.** The release looked for revocations above the folder, and not on it.
- **Fix.** Its own revoked viewers count too.
- **Test.** `TestAFolderWithARevokedViewerIsWithheldUntilItReturns`.
- **Cost.** If all its files were edited meanwhile, it stays listed until it is lifted.
