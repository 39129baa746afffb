# A file that moved to another share lost its wall

A model found it.

**How it showed.** If the new share was read first, the file was served there for good. If the old one was, its gates went along, so that nobody was served it.

**Cause.** The import read the other share's stale copy, and found the original still there. And the store copied gates as it does walls.

**Fix.** No import reads another share's copy. Its files count as unchecked, so their restrictions follow their text as a question. From protocol 9 a gate follows no file. A file that keeps a folder of somebody's choosing gets the gates of its path instead.

**Test.** `AWallFollowsToAnotherShareAndNoGateDoes`, in `e2e/connect/moves_test.go`. `AChosenFolderShedsNoGate` guards the last part.
