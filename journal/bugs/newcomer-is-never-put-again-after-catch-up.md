# A newcomer to an old id was never served after a late catch-up

**Found by** an independent check of the fixes, run by a model.

**How it showed.** A feed renamed a to b, and after the backup gave a to a newcomer. A late catch-up withdrew a, and each load skipped the newcomer as retracted.

**Cause.** The list adopted the old cluster's record, with the newcomer's `moved_at`, but left this cluster's move from a standing. The newcomer's line was then no news, and never ended that move.

**Fix.** An id that has been moved from here keeps its own `moved_at`. The newcomer's line reuses it as it would without a catch-up, and a replay is still skipped.

**Test.** `TestANewcomerToAnOldIDIsPutAgainAfterALateCatchUp`, and the finder's script.
