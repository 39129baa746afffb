# copied-batch-brings-back-numbered-row-that-a-sync-dropped

**Found by** a model that tested the gate for feeds.

**How it showed.** A batch repeated a stored line, an export dropped the row, and a fresh copy of the batch served it again.

**Cause.** A word remembered only the load that had made the version.

**Fix.** It remembers the last four batches that gave the line.

**Test.** `TestABatchThatRepeatsALineIsRemembered`.
