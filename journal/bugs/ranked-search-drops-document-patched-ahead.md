# A ranked search dropped a document that was patched ahead of its snapshot

**Found by** an independent check of the fixes to search, run by a model. Beside patches, about 1% of complete answers lacked a document that always matched.

**Cause.** One more fence was taken for proof that no shard was ahead. A later reply could be, and its new content was set aside for good.

**Fix.** Nothing is dropped until a fence has been taken for the latest replies (`mayDrop`).

**Test.** `TestAShardThatIsAheadAgainLosesNoDocument`.
