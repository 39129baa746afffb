# A move inside a withheld folder shed that folder's revocation

- **Found by** an independent check of loads and keys, run by a model.
- **It showed** when a folder with a revoked viewer was withheld under one that she views, and a file moved into a subfolder that she views too.
- **Cause.** The judge read the folder's parent without the question that withholds it, so she counted as a reader already.
- **Fix.** Earlier readers end at a withheld folder. The new place is still read as if it were released, and a file that only comes along with its folder is judged as before.
- **Test.** `TestTheViewersAboveAWithheldFolderAreNoReadersOfWhatMovesInsideIt`.
