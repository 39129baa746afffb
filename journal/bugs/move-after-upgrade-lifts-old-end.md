# A move lifted an end that release 0.3.0 had stored

**Found by** an independent check of moves, run by a model.

**How it showed.** The first sync after an upgrade moved a folder, and a viewer whose access to something in it had ended read again.

**Cause.** The judge of moves trusted an index that is built 20,000 facts a write. It also took an end without a grant for one
that awaits its grant, unless a key said otherwise, which 0.3.0 never wrote.

**Fix.** The first folder that a load places finishes the index, as a search for walls reads what their index lacks. That one
write scans the facts that are left. The key now marks the end that awaits a grant, so an unmarked end holds.

**Test.** `TestAnEndOfTheLastReleaseHoldsBeforeTheIndexHasReachedIt`, `TestAnEndThatOutlastedItsGrantInTheLastReleaseHoldsUnderAFirstParent`.

**What is left.** Release 0.3.0 kept no origin for what it moved to a staging folder, so the end that it shed there stays shed.
