# One emptied folder kept walls from following elsewhere

A model found it.

**How it showed.** After ten files were cleared out of a folder, a walled folder that was moved by copying lost its wall.

**Cause.** The guard against a missing disk kept every removal from the import, while arrivals went in.

**Fix.** An emptied folder holds back only its own removals. When much of the share has gone, a file that is kept still speaks for its folder.

**Test.** `AnEmptiedFolderHoldsBackOnlyItself`, in `e2e/connect/moves_test.go`.
