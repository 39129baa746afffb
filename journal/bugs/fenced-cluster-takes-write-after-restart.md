# A fenced cluster took a write after its restart

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a revocation that was acknowledged, and that the successor never got.
- **Cause.** Only reads waited for the first look at the archive. A test had been made to wait, which hid it.
- **Fix.** One `lookout` decides whether a gateway may answer, and every call and write asks it. A gateway that outlives its stores must look again too.
- **Test.** `TestAFencedClusterAnswersNothingFromItsStart`. `testArchiveAndRestore` and `requireFenced` no longer wait.
