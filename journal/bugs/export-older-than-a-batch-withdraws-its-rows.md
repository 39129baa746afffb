# export-older-than-a-batch-withdraws-its-rows

**Found by** a model.

**How it showed.** A batch was loaded between the making of the night's export and its sync. The sync loaded nothing, withdrew the batch's new rows, and exited with 1.

**Cause.** The whole export was stale, and a stale export still withdrew all that it lacked.

**Fix.** [The gate](../one-gate-for-feeds.md) judges each row. The export loads, and leaves the batch's rows alone.

**Test.** `TestAnExportThatIsOlderThanABatchLeavesThatAlone`, `TestAMonthOfHonestFeedsNeedsNoOperator`.
