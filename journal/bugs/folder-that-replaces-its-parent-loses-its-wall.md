# A folder that took its parent's place lost its wall

A model found it.

**How it showed.** `smith/smith` became `smith`, and later files there were served.

**Cause.** Every move to a name above was dropped, which is right only for a guess by files.

**Fix.** A folder that is known by its identity may move anywhere.

**Test.** `AFolderKeepsItsWall`, in `e2e/connect/moves_test.go`.
