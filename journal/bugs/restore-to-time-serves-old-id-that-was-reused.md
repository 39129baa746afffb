# A restore to a time served closed text under an old id that was reused later

**Found by** an independent check of upgrades and restores, run by a model.

**How it showed.** A feed had renamed a to b before the time. Later a newcomer took a, and b expired, lost a chunk and was edited, or moved on and was closed there.
The restore served the closed text under a.

**Cause.** A list withdraws a document, or makes it expire, by a raw write, for which the store withdraws no old ids. The list relied on the old cluster's record of a
to say that it had been withdrawn, but the newcomer had replaced that. Release 0.3.0 never wrote it.

**Fix.** The list asks this cluster's links for the old ids of each document that it withdraws for a retraction or a move, or makes expire first, and withdraws them.
That replaces [the rule that went by the old cluster's record](restore-to-time-serves-closed-text-under-old-id.md). An ordinary edit withdraws none.

**Test.** `TestARestoreToATimeWithdrawsOldIDsThatWereReusedLater`. The finder's 800 random histories had ten leaks, and have none.

**Cost.** A few reads of the version store for each such document, while the list is made.
