# A search misses what a patch makes match while it runs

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

**Attempts with a query.** It seemed that only a shard could tell which chunk has the words or is nearest. To ask again for every such patch [made searches partial](steady-patches-make-searches-partial.md).

A second attempt, for sorted searches by words, asked again only if the patched label passed the filter. Beside the feeds above it gave 321 right answers of 321.
But a label doesn't tell what the patch changed. Beside eight feeds that patched another key of open claims which lacked the word, 120 of 157 answers were `partial`, against none of 802, and they took five times as long. It was dropped.

**Fix, with a query.** The gateway can tell after all, since it scores every winner from its sealed text. It reads all the chunks of a patched document whose label passes the filter, scores them,
and merges them into the results and the count at the same snapshot (`late.go`). With a vector it also reads the whole content, for the cosines. A search that goes by no value stops at the label, unless that has one of its words.
Past 64 MiB or [4,096 further chunks](patch-of-long-documents-swamps-gateway.md), or if something can't be read, it waits for the shards and asks again. A full answer by vectors alone promises no particular chunk, and is left as it was.

| beside the four feeds | before | after |
| --- | --- | --- |
| by words, sorted | 53 of 203 wrong | 0 of 206 |
| by words, ranked | 2 of 203 wrong | 0 of 206 |
| by words, with a count and a facet | 1 wrong and 2 `partial` of 203 | 0 and 1 of 206 |
| by a vector, short of its limit | 4 of 80 wrong | 0 of 83 |
| hybrid | 3 of 80 wrong | 0 of 83 |

A second check held up a shard, patched one document, and compared thirteen kinds of search with the same at rest, on vectors of 64 and of 256 dimensions. Of 2,340 answers, 195 had other results or counts before, and one after.
When it was run again, the three that differed were those of the state before the patch. The gateway's cosines gave scores within 0.0003 of a shard's.

**What is left.** A patched document is missing from the samples of a running search. So a query of several words may weigh them a little differently than it does a moment later.

**Cost,** before that bound on chunks. Beside the eight feeds that undid the second attempt, none of 143 answers was `partial`, and they took 140 ms in place of 104. Beside patches of 1,000 documents of 20 chunks, none of 1,007 was `partial`.
The slowest filtered search there took 2.0 s in place of 1.2, and the slowest hybrid one 4.0 s in place of 1.2. A search beside no patch does no more than before.

**Tests.** `TestASearchByWordsIsWholeAtItsSnapshotBesideAPatch` compares each answer with that of shards at rest. `TestASearchWithAVectorFindsWhatAPatchMakesMatch` and `TestAPatchedDocumentShowsNoRetractedChunk` cover the rest.
