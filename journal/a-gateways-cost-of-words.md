# What a search by words costs a gateway: a small gain, and a miss

**Problem.** At full size a typed search cost a gateway 5 to 9 ms, and a search by vector 1.4. Three gateways need 1.6 to carry 3,000 a second.
I took the difference to be the work on words, and set out to cut it fourfold.

**That guess was wrong.** The two figures were from different clusters: 20 shards and 1 KB chunks, against 6 shards and 100 bytes, at other rates. On one cluster, a
search by vector costs four fifths of a typed one. So the words were a fifth of the cost, and a third of that is now gone.

## The measure

`picket bench --workload typed` on 3M chunks in 20 × 1 shards, at 1,000 a second with a third of the churn, which is one of three gateways' share. The gateway had 4 cores
of an otherwise idle 32-core EPYC. So that staff's slices suffice on so few chunks, both builds had 20 slices and a `leastInSlice` of 1,024. Three runs of 10 s each, in turn.

| the gateway's CPU a search, ms | before (487470e) | after (the changes of 65bced6 and 8c4b985) |
| --- | --- | --- |
| `--by text` | 2.47, 2.51, 2.62 | 2.40, 2.54, 2.28 |
| `--by vector` | 2.04, 1.96, 2.17 | 2.11, 2.03, 2.03 |
| the difference | 0.43, 0.55, 0.45 | 0.30, 0.52, 0.25 |
| p99 by text, ms | 22, 23, 27 | 20, 22, 19 |
| p99 by text, beside `--paste one-user` | 22, 22, 29 | 21, 22, 20 |

The medians differ by 4%, and the ranges overlap. At full size more samples are full and the mirror misses the cache more, so the gain may be larger. That was not run.

## The changes

They were timed together. These are shares of the gateway's profile on one busy core, at 300 a second.

| change | before | after |
| --- | --: | --: |
| Samples are one flat message that has each chunk once, and a query's samples share 192 chunks. Their recheck | 7.3% | 4.1% |
| Winners are skimmed (`text/keyword/skim.go`). One in a hundred is read again in full | 10.7% | 8.2%, with two initials; three are now used |
| Shards get the query parsed and cut. Parsing had been 10% of the index's CPU beside 30 pastes a second at 150 searches | | none |

A search makes 1,010 allocations where it made 1,320.

Smaller samples cost little. This is nDCG@10 on Cranfield from a harness without a cluster, with the documents' ids salted in six ways, the first being none.

| chunks in a sample | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| exact counts | 0.395 | | | | | |
| 32 | 0.393 | 0.392 | 0.394 | 0.396 | 0.394 | 0.395 |
| 16 | 0.389 | 0.393 | 0.394 | 0.394 | 0.392 | 0.394 |
| 8 | 0.393 | 0.397 | 0.387 | 0.391 | 0.389 | 0.396 |
| 192 shared, from 8 to 32 each: chosen | 0.391 | 0.392 | 0.390 | 0.391 | 0.394 | 0.395 |

## What is left

The profile is flat. System calls are 24% of it, opening the winners' text 7%, scoring them again 7%, the trail 6%, and all rechecks 6%. A search sends 21 calls and reads 54 KB, and
the replies' 40 or so passages are most of that. So the next gains are fewer shards, or more calls to a write, and not less work on words.

| not done | why |
| --- | --- |
| Fewer passages with the replies | Fetching them afterwards lost (`messages-cost-more-than-searches.md`) |
| Asking each shard for more, to spare top-ups | There are 0.17 a search: 9% of plain searches for 10 have one, and 64% of those for 100. Longer lists would cost all 20 shards, to spare a few calls. Not timed |
| Remembering verdicts by document or folder | Samples are in the order of their lots, so one document seldom comes twice. Not timed |
| Rechecking samples only in a search's last round | There are 1.3 rounds, so it would save about 1% |

A quarter of searches also fetch text in a round of their own, and a tenth take a second fence because their answer is short.
