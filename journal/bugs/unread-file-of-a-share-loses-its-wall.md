# A file that couldn't be read lost its wall

A model found it.

**How it showed.** A file was locked when it was first seen in a walled folder, and then moved. Or a walled one was renamed and locked while another took its name. Both were served.

**Cause.** Only a file that had been read had its identity recorded.

**Fix.** An unread file without a document is in the register, like a scan.

**Test.** `AnUnreadFileKeepsItsWall`, in `e2e/connect/moves_test.go`.
