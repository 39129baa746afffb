# A full disk of small documents was never reclaimed

- **Found by** an independent check of the fixes, run by a model.
- **It showed** as an index node that erased no retracted text and freed nothing, on a disk with 300 KiB left.
- **Cause.** An erasure first writes the file's listing, at 40 bytes a document, and the file that was growing had none to overwrite.
- **Fix.** On a full disk any erasure removes the listing instead, as that of a whole file did already.
- **Cost.** The next start reads such a file through, unless it has been compacted.
- **Test.** `TestADiskWithoutRoomForAListingIsErasedAndCompacted`. The earlier test's quota didn't count listings.
