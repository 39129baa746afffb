# deleted-file-is-served-from-recycle-bin

**Found by** a model.

**How it showed.** A deleted file was served again from the share's recycle bin, to the viewers of the top folder.

**Cause.** Only names that begin with a dot counted as hidden.

**Fix.** A walk passes over the bins, snapshots and other system folders of Windows and of common file servers. What was loaded from them is withdrawn.

**Test.** `TestAWalkPassesOverRecycleBins`.
