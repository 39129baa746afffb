# A restored state served one file's text as another's

A model found it.

**How it showed.** After `--state` came back from a backup, payslips of one size and date swapped their texts.

**Cause.** A record named a local inode, and the restore gave the numbers out in another order.

**Fix.** Records are by path, and have the hash of the bytes. A file that anything has touched is hashed again.

**Test.** `TheStateIsOnlyACache`, in `e2e/connect/moves_test.go`.
