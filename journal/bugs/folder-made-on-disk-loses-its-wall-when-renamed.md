# A folder that was made on the server's disk lost its wall

A model found it.

**How it showed.** A file was saved in it and it was renamed. The file was served.

**Cause.** Samba gives such a folder the earliest of three times as its birth, which a new file moves.

**Fix.** A number alone proposes a move, in the import that first misses the folder. A file that has gone along makes that sure. Otherwise it is a question, since numbers are used again.

**Test.** `AFolderKeepsItsWall`, in `e2e/connect/moves_test.go`.
