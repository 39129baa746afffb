# A patch of long documents made each running search take hundreds of megabytes

**Found** by an independent check of [the fix for patches beside a search](patch-during-search-is-missed.md), run by a model. Eight searches beside a patch of 99 documents of 10,000 chunks took 4.5 GiB and 40 s.

**Cause.** That fix made a passage for every chunk of a patched document, and bounded only the text, once it had come.

**Fix.** The chunks are counted first, and charged to the search's lane. Past 4,096 the search waits for the shards and asks again, so beside a steady feed of such patches it may be `partial`.

**Test.** `TestLongPatchedDocumentsAreLeftToTheShards`, seen to fail, and the finder's script.
