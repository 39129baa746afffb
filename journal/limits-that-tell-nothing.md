# Limits that tell nothing

The cost of operators is now [counted before a search](a-census-of-cost.md), and the 64 words of names [tell nothing any more](one-overlay.md).

**The problem.** A refusal is an answer. If hidden content can take a search past a limit, then a query that is tuned to just under it asks about that content.

| limit | what counted | now |
| --- | --- | --- |
| The cost of operators | Rows that a stale shard still allows | A shard that gives up names the documents that it charged for. The gateway rechecks them, tells it what it had wrong, and asks again |
| The same | With a hidden "insurance" in the segment, `insura*` charged for each visible "insurer": 100 in the test, against none. No stale shard was needed | Only a row whose wording has the word is charged, and the others leave before any phrase is tried on them |
| 10,000 texts, and lists of 40,000 | Newly withheld values | The shard is told their labels, and sorts without them |
| 64 MiB, of a count and also of plain results | Documents that met a filter by a withheld value | Those that are open and fail are dropped, and the rest are opened again |

| option for the cost | verdict |
| --- | --- |
| `partial` in place of the refusal | The flag would tell as much |
| Believe only a shard that has caught up | A right guess would wait, and then be `partial` |
| **Name the documents** | Chosen. The others were rejected on paper. Each round clears at least 4,096 hidden rows, so very many take many rounds |

Near the limit, the order of rows and the floor of scores still decide how many visible rows are looked at, and both follow from all of a segment.

**Excluded phrases** were judged by codes, so `-"public relations"` excluded "public relatedly". They now use the [proofs](cheap-counts.md) that counts do, and a row that has none is read.
That reading is not charged, since a hidden form can be why a proof fails. Its bound is the million checks of wordings.
In `BenchmarkCostliestOperators`, with 40,000 rows on a busy core, the query that excludes the commonest phrases went from 16 and 17 ms to 28, 29 and 30. No other case moved beyond the noise.

**The 64 words of names** remain. Room by key doesn't help, since the items of a list share one. To let a withheld name keep its room would tell its length for good, and not only while a shard is stale.
A fix needs names indexed once a document and without a cap, or every plain query telling the shards of all withheld labels.

**Unchecked values** leak through `partial`, with no stale shard. This turned up when a test's 80 documents of 1 MiB took too long to compare. A search is `partial` if a document that met its filter can't
be compared in two seconds, and so only for the right guess. Two fixes were weighed, and neither was built. To make every filtered search `partial` while the user may see any unchecked document, as `key:` does,
would fail searches that now succeed after each large retraction. To compare all such documents whatever the filter says would add up to two seconds to each. The second, with a small cap past which the first applies, looks best, and needs a test under load.

**A false alarm.** The typed benchmark once reported "its title is withheld without cause" during an upgrade, and the first guess was a late check. The upgrade had no part in it. That document's title
has a sentence of one of its chunks, so after a whole retraction the next version's title is withheld, as the manual says. The checker allowed that only after the retraction of a last chunk.
`TestATitleMayBeMissingAfterAWholeRetractionOnlyIfItHasASentenceOfIt` holds its new rule to the product's in both directions.

**A test that depended on speed.** `TestClustersThatDifferOnlyInWhatIsHiddenGiveTheSameAnswer` makes 1,200 searches of stale shards, and wants none `partial`. On an overloaded machine one was, 31 s after the clusters
were ready, which is when a cut-off shard must say so. The test now moves to two new clusters of the same seeds after 15 s. Its queries and assertions are unchanged.
