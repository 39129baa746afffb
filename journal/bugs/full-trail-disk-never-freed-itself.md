# A disk that the trail had filled never freed itself

**Found by** a model, with a script on release 0.4.0.

**How it showed.** `picket status` advised a shorter `history_keep`. Every entry was then past its time, but none was deleted, and reads stayed refused.

**Cause.** All tidying waited for an open chain, and none opens on a full disk.

**Fix.** Once a chain has failed, the gateway deletes what has aged out without waiting for another. That takes no room, and can't mistake a new chain for a crashed one.

**Test.** `TestATrailThatCannotGrowStillEndsWithTheHistory`.
