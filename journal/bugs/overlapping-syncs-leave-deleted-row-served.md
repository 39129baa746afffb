# overlapping-syncs-leave-deleted-row-served

**Found by** a model.

**How it showed.** A slow sync put a row that the next had withdrawn, and was killed. The row was on no roster, and was served for good.

**Cause.** Nothing fenced the earlier sync, and only its last step enrolled its ids again.

**Fix.** A sync first records its date, and [the gate](../one-gate-for-feeds.md) refuses every line from before that. An id leaves the roster one sync after it is dropped.

**Test.** `TestALaterSyncFencesASlowOne`.
