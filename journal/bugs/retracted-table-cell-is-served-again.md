# retracted-table-cell-is-served-again

**Found by** the check of file readers, which a model ran.

**How it showed.** A retracted row's remark was served again once another cell of the row had changed.

**Cause.** A row was one sentence, so the remark was marked only with its neighbours.

**Fix.** Each cell that has four words or a full stop is marked by itself too. A load that brings a row which 0.1.2 marked adds its cells' marks.

**Test.** `TestAStatementIsFoundWhateverItsNeighboursBecome`, `TestARowThatTheLastReleaseMarkedGainsTheMarksOfItsCells`.

**Cost.** 6% more marks. A row that 0.1.2 retracted, and that is edited before any load has brought it unchanged, is still missed.
