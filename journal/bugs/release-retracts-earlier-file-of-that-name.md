# `release` retracted an earlier file of the same name

- **Found by.** An independent check of the traces that `release` repeats, which a model ran.
- **Showed as.** A file was renamed. Another took one of its names and was retracted. After the loss, both were.
- **Cause.** The links that `release` followed joined ids, not versions.
- **Fix.** Traced links have version numbers. A surviving file whose id retracted text came to is first moved on.
- **Test.** `TestTheSameFilesAreServedAfterLostRenamesAndRetractions`.
- **Cost.** The reverse is still closed, and listed: an innocent file that took the name under which a retracted one survived.
