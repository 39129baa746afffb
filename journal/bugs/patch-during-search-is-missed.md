# A search misses what a patch makes match while it runs

Open.

**Found by** the fix for [totals beside patches](total-disagrees-with-results-beside-patches.md), as what that left.

**How it shows.** One patch opens a claim and closes another, while a search for open claims waits for a slow shard. The answer has neither, and is complete.

**Cause.** The shard had answered before the patch. The gateway judges again the document that it proposed, and passes over the other.

| option | |
| --- | --- |
| Ask again for every such patch | It was built, and [made searches partial](steady-patches-make-searches-partial.md) under a steady feed |
| Ask again once or twice, and then pass over | Not built. Beside a feed, every search would wait for the index, and could still be wrong |
| Judge the patched document at the gateway | Not built. Its label settles a filter. But only a shard can tell which chunk has the words or is nearest, so it would mend only searches without a query |

**What a fix needs.** The gateway names the patched documents to their shards, which score them from the content that is staged there, before they have indexed it.
