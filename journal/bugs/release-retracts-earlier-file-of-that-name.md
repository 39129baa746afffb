# `release` retracted an earlier file of the same name

- **Found by.** An independent check of the traces that `release` repeats, which a model ran.
- **Showed as.** A file was renamed. Another took one of its names and was retracted. After the loss, both were.
- **Cause.** The links that `release` followed joined ids, not versions.
- **Fix.** Traced links have version numbers. A surviving file whose id retracted text came to is first moved on.
- **Test.** `TestTheSameFilesAreServedAfterLostRenamesAndRetractions`.
- **Cost.** None. [The reverse](release-holds-back-later-file-of-that-name.md) has a fix of its own.
