# An empty folder lost its wall when it was renamed

A model found it.

**How it showed.** A new matter's folder was walled before it had a document, and renamed. Its first file was served, on a share and by a plain import.

**Cause.** Identities were recorded only for folders above files, and a pass that moved no file ran no import.

**Fix.** Every folder's identity is recorded, and a change in any is a reason to import. A plain import lists its folders once more for that.

**Test.** `AFolderKeepsItsWall`, in `e2e/connect/moves_test.go`. `TestAnEmptyFolderKeepsItsWallWhenItIsRenamed`.
