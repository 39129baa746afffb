# retracted-table-spins-gateways

**Found by** a stress run, which a model ran.

**How it showed.** Retracting one of two tables of small amounts kept every gateway busy, and `status` passed.

**Cause.** The search for footnotes hashed the passage for every three small numbers, and one loop paid all debts.

**Fix.** The search has a budget of bytes, past which a passage is held back but not found. A new mark of such a table isn't tried without numbers at all. Four batches of debts run at once, and `status` fails for a debt that is a minute old.

**Test.** `TestATableOfSmallNumbersIsToldFromItsNeighbour`, `TestWhatIsPastTheBudgetIsHeldBackButNotFound`, `TestAStuckDebtHoldsUpNoOtherAndIsReported`.

**Cost.** A table that 0.1.2 marked holds back other tables of its document that begin alike.
