# A saved file lost its wall when a folder above was renamed

A model found it.

**How it showed.** A walled file was saved by Word, and somebody else renamed a folder above it. It was served.

**Cause.** The file had a new identity and a new id, and the root was by path.

**Fix.** A file with the same name in the same folder, by that folder's identity, gets the restrictions for good, even with no sentence left.

**Test.** `AWallFollowsASavedFile`, in `e2e/connect/moves_test.go`.
