# A store's transfer of state needed hard links

- **Found by** reading the code, and then a test.
- **It showed** as a transfer that failed at its first step, on a file system that answers `link` with `EPERM`, as FAT does.
- **Cause.** Pebble's checkpoint copies a file that it can't link, except after an error of permission.
- **Fix.** The store's file system reports `EPERM` from `link` as unsupported.
- **Test.** `TestATransferNeedsNoHardLinks`, on a stand-in for such a file system.
- **Cost.** There, a transfer first copies the replica's state, and needs room for that.
