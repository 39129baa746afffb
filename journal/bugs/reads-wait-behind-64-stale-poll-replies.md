# reads-wait-behind-64-stale-poll-replies

**Found by** a model.

**How it showed.** While one user's reads held the mirror for 12 ms each, other users' reads took 280 to 1,100 ms.

**Cause.** Polls' replies queued for the mirror, 64 for each store, and each took its lock in turn. They came faster than the lock could be had, so every read waited for the whole queue.

**Fix.** An inbox keeps only the batch that goes furthest, which has all that the others have, and one turn at the lock takes both stores'. Those reads take 46 ms.

**Test.** `TestABusyMirrorIsLeftOnlyTheFurthestNews` and `TestNewsForOneMirrorReachesNoOther`.
