# stale-import-serves-superseded-text

**Found by** a model.

**How it showed.** Monday's batch, without source versions, was imported after Tuesday's and replaced its text.

**Cause.** A stale file was loaded like any other, but for its expiries.

**Fix.** [The gate](../one-gate-for-feeds.md) has a date for each document, so a late batch changes only what no later one has.

**Test.** `TestALateBatchChangesOnlyWhatNoLaterOneHas`, `TestAStaleBatchReplacesNoVersionFromBeforeTheUpgrade`.
