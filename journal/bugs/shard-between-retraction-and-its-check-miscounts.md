# A shard between a retraction and its check miscounted

An independent check of the index, run by a model, found it. Titles and values that had been cleared matched nothing, with no `partial`.

**Cause.** The gateway looked only for what was withheld since a shard's revision.

**Fix.** The mirror remembers each partition's latest patches and clearings. If a shard lacks one of a document that the user may see, the search waits up to 2 s for it, and is then `partial`. That doesn't depend on the query, so it confirms no guess.

**Test.** `TestOnlyAShardBetweenARetractionAndItsCheckLacksTheLabel`.
