# An edit and a purge waited for a dead directory

A model found it.

**How it showed.** With the directory's connector down, an edited file kept its old text, and a purged one stayed in the copy.

**Cause.** Both only close, but came after the wait that openings need.

**Fix.** The loop shuts a file whose stamp or bytes have changed, and erases what is retracted. It can't tell of an edit if the state has been lost too: closing all that it doesn't know would close the share at every upgrade.

**Test.** `AnEditAndAPurgeWaitForNoDirectory`, in `e2e/connect/moves_test.go`.
