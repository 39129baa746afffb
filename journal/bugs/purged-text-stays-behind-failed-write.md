# purged-text-stays-behind-failed-write

- **Found by** a model, testing disk faults.
- **How it showed.** A disk failed as a put was synced, and mended. A purge's receipt then named the replica, whose content file still had the text.
- **Cause.** A failure to zero and cut off the unsynced tail was only logged, and erasing stopped at the synced size.
- **Fix.** The file is marked as untrimmed until a sweep has zeroed its tail. Nothing is cut off before it has been zeroed.
- **Test.** `TestTheTextOfAFailedWriteIsOwedUntilItIsZeroed`.
