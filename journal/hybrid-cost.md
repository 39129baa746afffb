# Hybrid search cost far more than its two halves, and waited for the disk in its turn

Its last section is outdated: see [hybrid search in one pass](hybrid-in-one-pass.md).

**Problem.** At full size, 600 hybrid searches a second had a p99 of 316 ms, and 1,500 had one of a second. A shard read the original
vectors of its best hits from content, about 30 a call, while it held one of the node's two workers. With 3 ms added to each cold read,
a prototype's p99 was 2,494 ms at 47% CPU, and 178 when it scored from memory. Its recall was not known.

All times below are of one busy Zen 5, where equal runs differ by a quarter. The shard has 3M rows of the typed workload (`BenchmarkHybrid`).

## Where the similarity comes from

A comment said that originals were needed because the engine's error depends on the segment's other rows. That was no longer true. A code
is a row's vector under a fixed rotation, rounded, and merges copy it. Only the scan's estimates depend on other rows, and those set no score.

| option | |
| --- | --- |
| Read the originals together, off the worker | Frees the core, but every call still waits for the disk, and 20 shards read for each search. Not built for this |
| The code alone | Error 0.002, which is about the gap between neighbouring hits |
| **Code and tail** (for long vectors, the code) | Chosen. Error about 0.0003, at worst 0.001 on learned vectors. No read at all |
| That, and originals where many rows nearly tie, as vector search does | Whether rows tie would depend on a stale shard's hidden rows, and so would the score |

The ceiling in a shard's reply, and the second round that it caused, went with the reads. The shard's twin now requires, bit for bit, the
similarity that a row has in a segment of its own document.

**What it costs.** Near-duplicates with the same words come in the order of their roundings. While a cluster is upgraded, old and new
replicas differ in a score's fourth decimal; pages go by lists of what was shown, so they still neither repeat nor skip.

I overlooked that `picket chaos` held a lone word's hybrid score to 0.0001 of the exact one: 91 of 199,010 checks failed. It now
also accepts, to the same 0.0001, the score with the similarity that the row has alone in a segment. `TestALargeShardReadsFewVectorsForAHybridSearch`
and `checkCeiling` gave way to `TestHybridSearchReadsNoContent`, and the test of chunks that lead neither list judges a hit by its exact score.

That checker was not as strict as the one before it. It took the engine's own word up to 0.02 from the cosine, where 0.0001 of a score had meant
0.00037, so an engine that erred alike everywhere passed. The old limit can't be kept: on random pairs `nearest` rounds with a deviation of 0.00028, and
`long` with 0.00073 at 64 dimensions and 0.00028 at 768, which puts a fifth to three fifths of them past it. The engine's word now counts within six deviations
(0.0018 for `nearest`, and at most 0.0048 for `long`), and `TestTheEnginesRoundNoWorseThanTheCheckerAllows` holds each one's bias and deviation to plain arithmetic.

Three reads remain: originals for a vector search's near-duplicates, text for a misleading phrase, and long codes that aren't in memory. For
those a search gives up its turn (`index/turn.go`). At most 64 may be away, so that a slow disk still leads to shedding. A node finds out that
something is cold by sampling, so the first such reads do still hold a worker.

## Recall against exact fusion

The exact answer looks at every visible row, and goes by the original vectors. 150 searches in each group.

| | recall |
| --- | --- |
| contractor; staff; manager; auditor | 0.997; 0.997; 0.997; 0.997 |
| the worst kind of query, claim numbers | 0.991 |
| 1.1M passages of real text with fastText vectors: the worst of four kinds of query for three kinds of user, 25 searches each | 0.984 |

## What each change gains

Mean µs a call, with variants in turn in one run, after postings had their bounds for blocks. The floor is about what a pilot gives.

| | no floor | with a floor |
| --- | --: | --: |
| from memory, planned once, neighbours kept between passes | 1,281 | 924 |
| + ask a match's similarity before its postings are looked up | 1,156 | 855 |
| + score only the words of neighbours that could reach the floor (alone) | 1,288 | 887 |
| + don't ask the rule about neighbours until they would win (alone) | 1,164 | 804 |
| all three | 1,038 | 729 |
| all, with 8 + limit + √(limit × matches) / 32 neighbours, in place of 16 + 2 × limit + √ / 8 | 947 | 632 |

Divisors from 32 to 200 are within 5% of each other, and 48 was kept. With so few neighbours, not asking the rule gained only 6%. It was
dropped, since it let hidden rows take the neighbours' places.

| at the end | words | vector | both | both, over the sum |
| --- | --: | --: | --: | --: |
| no floor | 295 | 355 | 903 | 1.39 (1.88 before the table above) |
| with a floor | 186 | 355 | 722 | 1.33 |
| claim numbers, which need no neighbours | 41 | 342 | 294 | 0.77 |
| questions | 593 | 372 | 1,542 | 1.60 |

In turn with the code before any of this, and before the gains of search by words, with no disk to wait for: 1,626, 1,691 and 1,386 µs
against 1,056, 785 and 858.

**A wrong guess.** I expected planning once to matter. By itself the first row gained no processor time that I could measure: it removes
waits, and planning was 3% of a call.

**What is left.** The search by words runs against a lower bar than it would alone, since any row may be as similar as the last neighbour.
A bound on similarity for each block, from the signs that the scan reads anyway, should close most of the gap. [It was built later](#at-full-size-and-three-more-steps).

## On a cluster

`picket bench --workload typed --by both`, on 1.5M chunks with a named model of 64 dimensions. Two shards and everything else shared four cores, with a
tenth of the usual changes. The runs are in turn with 0.2.0, so they also have the faster engine and the gains of search by words.

| | 0.2.0 | now |
| --- | --- | --- |
| 300 a second: worst kind's p99, ms | 224, 856, 820 | 37, 59, 45 |
| the index's CPU a search, ms | 6.5, 7.0, 6.6 | 3.6, 3.7, 3.0 |
| 700 a second | over half failed | none failed; p99 159, 122, 70 |
| the Python client's median, ms | 12.4, 10.9, 13.5 | 12.0, 8.4, 9.9 |

All content was in the page cache. Neither a slow disk nor the full size was run again.

## At full size, and three more steps

On twenty shards of 7.5M rows, 1,500 hybrid searches a second overloaded the index. A call took 2.7 ms of CPU there, over twice what it does here: 44% for the matches, and 37% for the neighbours.
Nodes also had 1,000 major faults a second, probably on the wordings that didn't fit their private memory. I didn't confirm that, or mend it.

Mean µs of CPU a call on such a shard, for 2,500 searches of a new seed, with variants in turn at a load of over 100:

| | with a floor | no floor |
| --- | --: | --: |
| before | 1,727 | 1,954 |
| the scan is sure only of the limit's worth of neighbours | 1,596 | 1,769 |
| that, and signs rule out blocks before their postings are read | 1,537 | 1,662 |
| that, and no scan where matches times terms are under 0.56 of the rows | 1,427 | 1,568 |
| all three | 1,234 | 1,556 |
| **all three, at 1.1 of the rows** | **1,207** | **1,519** |

Of 10,800 hits, 13 were lost. Against exact fusion the worst kind of user or query has a recall of 0.991. In a later run a call cost 1.01 times its halves with a floor, and 1.39 without.

**Wrong guesses.** I had expected the signs' bounds to close most of the gap. By themselves they gain 4%, and 13% on questions. Their use is that they make it cheap to do without the scan,
which had been skipped only for a few dozen matches. They cost phrases more than they saved without a floor, and are off for those.

| what lost | |
| --- | --- |
| Two or four times the neighbours, now that the scan doesn't pay for them | 1,062 became 1,086 and 1,142, since each is put to the rule and its words are scored |
| Sure of only two neighbours | 961, but it lost 1.6% of the hits |
| Never scan first | Questions took 6,860 for 3,067, and 17,946 without the signs' bounds |
| Begin without the scan, and start again with it if many blocks are left | 1,442 for 1,663, where the simple rule gains more |

Questions are now 40% of the cost, and auditors' take 20 ms and more. By arithmetic 1,500 a second need about 67 of the reference cluster's 120 cores, and at 56 a search by vector already missed 80 ms there. **So expect that must to be missed still.**
