# A new state, or a recovery, shed the wall of a renamed folder

A model found it.

**How it showed.** A walled folder was renamed while the connector had lost its `--state`, as it has after a restore into a new directory. Later files there were served.

**Cause.** Only the state had the server's identities. The cluster had those of the copy.

**Fix.** The cluster has the server's, in records that every backup holds.

**Test.** `TheStateIsOnlyACache`, in `e2e/connect/moves_test.go`. The nights lose the state too.
