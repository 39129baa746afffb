# A cleared title made searches wait for a lagging shard

Found by an independent check of searches, run by a model.

**How it showed.** While a shard had a retraction and lacked the write that cleared the title, each search by words of the document's readers waited 2 s and was `partial`.

**Cause.** That shard had indexed the document without its title, so nothing could tell what it missed.

**Fix.** A shard keeps a title that is only in doubt, so it lacks nothing once that is cleared. The mirror no longer lists such documents.

**Tests.** `TestNoShardLacksALabelThatWasCleared`, `TestRowsThatAreMadeDuringADoubtOutlastIt`.
