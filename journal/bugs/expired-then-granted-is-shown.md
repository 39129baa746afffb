# A document that expired before its grant was shown

- **Found by** the follow-up of leads, which a model ran.
- **It showed** in a search that waited for a shard, while the document was expired and then granted.
- **Cause.** The mirror's newest revisions were paired with the fence's older time.
- **Fix.** A snapshot's time is the latest fence's plus what has elapsed, taken while the mirror is locked.
- **Test.** `TestASnapshotsTimeIsNoEarlierThanItsWrites`.
- **Cost.** One reading of the clock for each look at the mirror.
