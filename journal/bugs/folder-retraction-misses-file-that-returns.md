# A folder's retraction missed a file that was absent

Found by an independent check of loads, run by a model.

**How it showed.** The file came back on the next night, and was served.

**Cause.** The selection left out every withdrawn id.

**Fix.** It leaves out only those whose file has moved.

**Test.** `TestRetractByFolderOrFilter`.

A condition still misses such a file, since its metadata is erased.
