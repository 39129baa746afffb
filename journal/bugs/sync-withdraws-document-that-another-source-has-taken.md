# sync-withdraws-document-that-another-source-has-taken

**Found by** a model.

**How it showed.** A claim passed to an archive under its id. The claims system's sync, lacking the row, withdrew the archive's version.

**Cause.** No record said whose version was stored.

**Fix.** Each record names the sources that have its version. At [the gate](../one-gate-for-feeds.md) a source withdraws none that another has, and lists it.

**Test.** `TestASourceWithdrawsNoVersionThatAnotherHas`, `TestAMonthOfHonestFeedsNeedsNoOperator`.
