# The first page keeps a place for the nearest chunk with a word

**Problem.** The nearest chunk that has a word of the query should be on 95% of first pages, for each kind of query. [A lower emphasis](the-nearest-chunk-with-the-word.md) did that for one word.
With two or three words, and for questions, it was there about half the time: a chunk with one of the words rightly scores less than those with all.

| option | |
| --- | --- |
| Bend the formula further | One word of three would have to weigh as much as all three. Not built |
| A score of its own for very near chunks | Only the other chunks say what is very near, so hidden ones could move a score. Not built |
| A second search, by vector, beside each hybrid one | Twice the calls, and the gateways are the scarcest CPU. Not built |
| **A kept place, found in the same call** | Chosen |

**The rule.** If that chunk has not won by its score, it takes the first page's last place. No score changes, and results stay in order. A page's token lists what was shown, and not a last score, so the chunk
that gave way opens the next page. "Has a word" means in its text, and as typed.

**In a shard,** a row needs only one point from the similarity of the nearest so far, so the one pass finds it on its way. The pilot's own is a floor for the others.
It is rechecked like any candidate. If it is hidden its shard is asked for the next, and so are those whose floor it was.

| `picket bench --by both --library`, 200,000 chunks on four shards | one word | two or three | question | name | phrase | claim number |
| --- | --- | --- | --- | --- | --- | --- |
| first pages with that chunk | 124 of 124 | 334 of 336 | 96 of 96 | 90 of 90 | 84 of 84 | 46 of 48 |

Of the two misses among words, one lost by 0.0002, which is within a similarity's rounding, and one lost to a chunk with a typo's correction.
Cranfield's nDCG@10 stays 0.433 for whole questions. Cut to two, three or four words, they gain up to 0.0014, and none loses.

With the last mend below, a run of 120,000 chunks had it on all of 473 pages.

**What it costs,** in µs a call with a floor, on 7.5M rows with the library. A block that has any of the words must now have its signs read.

| | all | two or three words | question | one word | auditor | all, as a pilot |
| --- | --: | --: | --: | --: | --: | --: |
| without | 1,488 | 1,133 | 2,693 | 1,196 | 3,635 | 2,550 |
| with | 1,742 | 1,776 | 2,828 | 1,209 | 4,086 | 2,652 |

At 768 dimensions the neighbours are searched first in any case, and it adds 2%. About half the shards also send one more passage.

**Wrong guesses.**

- I first kept no place where the chunk's document had had its `max_per_document`. Now that document's last result gives way.
  With a cap of 1 that could be the best result of all, which was then on no page. So the first result never gives way, and such a page keeps no place. I didn't measure how many pages that is.
- A form that no chunk has must not have every match's wording read, so I ended the search after eight nearer matches that lacked the word. But all of a claim's chunks match by their metadata, and few have its
  number in their text. That was the two misses above. The bound now applies only after 256.
- The bench then still showed 88% for two or three words. It looks only among chunks that no write of the run could touch, and the page had a nearer one that a write could. It now counts that.
  The figure of "about half" was measured without that correction, and so is probably a little low.

## Hidden matches counted towards the 256

A stale shard counted matches that the user had lost. With 600 such titles the nearest lost its place, in an answer that wasn't `partial`, and that told of the titles.
After 256 matches the bar was also that of the nearest eight, so the outcome depended on the order of rows, which follows from everybody's documents.

| option | verdict |
| --- | --- |
| No bound | A form that no chunk has would have every match's wording read |
| Set `partial` when a shard gives up | The flag would tell the same |
| **Give up only for 256 nearer matches, and name their documents** | Chosen. The gateway rechecks them as it does a costly search's, and asks again without the hidden ones |

Where no near chunk has the word, a shard now reads about 256 × (1 + ln(matches / 256)) wordings, or 1,400 of 20,000, where it read about 300. A reply that gives up names up to 256 documents, and takes
another round if one of those has a retracted chunk. The gateway's part was not timed. Each stripe of a costly search counts for itself, so a striped search may keep a place that a whole one gives up.

Usual searches don't pay for it. `BenchmarkTyped/both` ran each of 3,000 searches under both rules in turn, four times, by the thread's CPU time and without its folder moves:

| rows | new time over old | searches that read another number of wordings | that gave up |
| --- | --- | --: | --: |
| 300,000 | 0.987 to 1.020 | 1 | 1 |
| 300,000 with the library | 0.997 to 1.016 | 3 | 1 |
| 1,500,000 with the library | 0.982 to 1.006 | 3 | 0 |
