# catch-up-batch-too-large

**Found by** the check of recovery, which a model ran.

**How it showed.** Every catch-up was refused as too large.

**Cause.** Batches were bounded only by count.

**Fix.** They are bounded by bytes too. See [catching up late](../catching-up-late.md).

**Test.** `TestABatchIsBoundedByItsBytes`.

**Cost.** None.
