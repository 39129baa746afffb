# Pages never ended after patches

**Found by** an independent check of the fixes to search, run by a model. With `max_per_document`, once 2,000 shown documents had been patched, every page was empty and `partial`.

**Cause.** Shards know earlier results by content, which a patch replaces. The gateway refused those documents' other chunks without telling the shard, whose repeats ran out.

**Fix.** The shard is told to skip a document whose quota earlier pages have filled.

**Test.** `TestAShardIsToldOfAPatchedDocumentThatEarlierPagesFilled`.
