# A folder that moved during a walk lost its wall

A model found it.

**How it showed.** A walk saw a walled folder in neither place. Files that were saved there later were served.

**Cause.** One walk's word removed it from the copy, whose inode was all that the cluster knew of it.

**Fix.** The cluster keeps the server's identity, and only what two walks lack is gone.

**Test.** `AWallFollowsWhatMovesDuringAWalk`, in `e2e/connect/moves_test.go`.
