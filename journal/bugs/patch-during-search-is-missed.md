# A search misses what a patch makes match while it runs

Mended for searches without a query, and open for the others.

**Found by** the fix for [totals beside patches](total-disagrees-with-results-beside-patches.md), as what that left.

**How it shows.** One patch opens a claim and closes another, while a search for open claims waits for a slow shard. The answer has neither, and is complete.

**Cause.** The shard had answered before the patch. The gateway judges again the document that it proposed, and passes over the other.

**Fix, without a query.** The gateway reads the label of each visible document that was patched after its shard had answered, and places and counts it at the answer's snapshot.
It neither waits for the index nor rechecks, which would only bring newer patches. If a label can't be read, it asks the shards again. The cost is one passage fetched for each such document.

Four feeds swapped open and closed claims without pause, so that 20 were open at every revision. These are the answers of real processes:

| search for open claims | before | after |
| --- | --- | --- |
| plain | 63 of 227 wrong | 0 of 249 |
| with a count and a facet | 7 wrong, 7 `partial` | 0 and 0 |
| by words, sorted | 52 wrong | 54 wrong |

**Test.** `TestASearchWithoutAQueryIsWholeAtItsSnapshotBesidePatches`. It showed that a count's rule of [asking again](total-disagrees-with-results-beside-patches.md) must now apply only with a query, or a steady feed uses up the tries.

**With a query,** only a shard can tell which chunk has the words or is nearest. To ask again for every such patch [made searches partial](steady-patches-make-searches-partial.md).

A second attempt, for sorted searches by words, asked again only if the patched label passed the filter. Beside the feeds above it gave 321 right answers of 321.
But a label doesn't tell what the patch changed. Beside eight feeds that patched another key of open claims which lacked the word, 120 of 157 answers were `partial`, against none of 802, and they took five times as long. It was dropped.

**What a fix needs.** The gateway names the patched documents to their shards, which score them from the content that is staged there, before they have indexed it.
