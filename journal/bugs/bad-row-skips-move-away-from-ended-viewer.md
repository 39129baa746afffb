# Bad row skips move away from ended viewer

Found by an independent check of who reads what after a move, run by a model. Beside a bad row, a sync skipped a move that would have closed access.

**Cause.** `losesViewers` ignored ends.

**Fix.** It compares the times up to which each viewer reads.

**Test.** `TestABadRowSkipsNoMoveToWhereAViewerHasEnded`.
