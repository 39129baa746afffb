# A move lifted an end that release 0.3.0 had stored

**Found by** an independent check of moves, run by a model.

**How it showed.** The first sync after an upgrade moved a folder, and a viewer whose access to something in it had ended read again.

**Cause.** The judge of moves trusted an index that is built 20,000 facts a write. It also took an end without a grant for one
that awaits its grant, unless a key said otherwise, which 0.3.0 never wrote.

**Fix.** The first folder that a load places finishes the index, as a search for walls reads what their index lacks. That one
write scans the facts that are left. The key now marks the end that awaits a grant, so an unmarked end holds.

**Test.** `TestAnEndOfTheLastReleaseHoldsBeforeTheIndexHasReachedIt`, `TestAnEndThatOutlastedItsGrantInTheLastReleaseHoldsUnderAFirstParent`.

**What had been staged.** Release 0.3.0 kept no origin for what it moved to a staging folder, so its next move shed the end. That was first
taken to be beyond repair, but the store's history has every former parent. `picket upgrade finalize` now reads it, and gives each thing
the folders that it left while an end or a revocation stood there. It walls nobody off: only later moves are judged by those.
The history doesn't say whether a person's move was meant to lift anything, so those count too. The test is
`TestWhatWasStagedBeforeAnUpgradeKeepsItsEndsAndRevocations`.

**What is left.** Nothing records a move that is older than `history_keep`, or than a restore. A move that is made before `finalize` has returned is judged without the origins.
