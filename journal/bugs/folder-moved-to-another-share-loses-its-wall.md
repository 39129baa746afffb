# A folder that moved to another share lost its wall

A model found it.

**How it showed.** Its one letter was edited on the way, and the new share read first. The letter kept the wall, but later files in the folder were served. And during an upgrade, a moved file was served until its old share had been taken over.

**Cause.** Across hosts, only an exact twin spoke for its folder. And a root was known as a share only once this release had imported it.

**Fix.** A file from a share also speaks for its folder if it keeps its name, or the folder does. Shares are known by their notes too.

**Test.** `AWallFollowsToAnotherShareAndNoGateDoes`, in `e2e/connect/moves_test.go`. The upgrade was checked against the binary of 0.4.0, and has no test here.
