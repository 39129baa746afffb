# One row about another's folder kept a confined key's leavers reading

**Found** by an independent check of clients and connectors, run by a model. A misspelt folder made the sync write nothing.

**Cause.** A gateway refuses the whole of such a write.

**Fix.** The load then sends that write's new walls and removals of viewers alone, and fails as before. [A later fix](confined-sync-skips-level-beside-foreign-row.md) covers the other restrictions.

**Test.** `TestWhatClosesAppliesBesideARowThatAKeyMayNotWrite`.

The first form of the fix let those removals end pins, so a revoked user whose row was misspelt for a night came back. A check of the fix found that.
