# Recall for every kind of question

**Problem.** Both engines grouped rows by k-means, and skipped the cells that a rule, tried on sampled rows, called unlikely. Questions on rare
subjects had a recall@10 of about 0.5. This replaces the cells of [cells-and-planner](cells-and-planner.md) and [long-vectors](long-vectors.md).

**Rule.** The chance of missing a row may depend on its score and on the engine's own randomness. It may not depend on what the other rows are like.

| option | why not, or why |
| --- | --- |
| Always scan the rows that lie far from their centre | The suggested fix, and my first plan. Not built: a chunk about a common topic *and* a rare subject fits its cell as well as any. The old engine's recall on those was 0.18 to 0.83 |
| A longer reach, or calibration on the rows that fit worst | Not built. It moves the line, and no sample shows ten rows that share a subject |
| Skip a fitted cell only when no row of it can reach the kth score | Sound, but by calculation it skips almost nothing: on the benchmark's topics an unrelated cell's bound is 0.8, and the kth score about 0.7 |
| **Random directions, at 64 dimensions** | Chosen. A row's cosine with the nearest of 4,096 is about 0.45 whatever the row, which gives the cosine that a query at any score has with that cell. `nearest/reach.go` |
| No cells, at 64 dimensions | Simpler. But at 16M rows, all visible, row order took 8.7 ms on clustered vectors against the walk's 3.8, and 17 against 12 on uniform ones |
| Random directions, for long vectors | Not built. At 384 dimensions that cosine is 0.18, and a walk would read 37% to 75% of the rows, by calculation |
| **No cells, for long vectors** | Chosen. Reading only a sketch's leading bits already adapts to the kth score |

Where many rows nearly tie, every winner is at the margin, and the losses of each stage add up. So the margins also grew: from 1.75 to 2.1 deviations
in row order, from 1.9 to 2.4 in a walk, and from 2.1 to 2.3 for long vectors. Aiming above the kth score went too.

## Recall on other data

No constant was changed after these runs, which used throwaway tests.

| data | questions | visible | lowest mean recall@10 |
| --- | --- | --- | --- |
| 2.2M rows of 64 dimensions: uniform; 5 tight topics; 2,000 loose ones; 300 with a common mean | 120 of each of nine kinds: rare topics, asides, near-duplicates, ties, mixtures, random | 0.1%, 2%, 30%, all | 0.977 of 144 cases |
| 80,000 rows in 8 topics, with noise from 0.01 to 0.4 | 300 each: near, far and random | 5%, all | 0.969 of 72 |
| 20,000 or 60,000 rows of 24, 96 and 384 dimensions: tight, sparse, near-duplicates, like a model's | 200 or 300 of each kind | 2% or 5%, all | 0.962 of 132 |

No real model's vectors were tried. With another seed, the two scripts were also loaded by 0.1.2, and searched before and after an upgrade.
Recall on mixed questions rose from 0.54 and 0.49 to 1.0, as the scripts count it, and the old files were gone.

## Cost

**A cluster,** on an idle 32-core AMD EPYC, in three alternating runs of 6880197 and afa86bf. CPU is of all nodes, in ms a search.

| `picket bench` | before | after |
| --- | --- | --- |
| `--chunks 15000000 --shards 6 --replicas 1 --duration 10s`: CPU | 4.39, 4.28, 4.38 | 4.97, 5.19, 5.26 |
| its worst p99, ms | 17, 16, 19 | 20, 42, 25 |
| its worst recall, of 30 answers a kind | 0.983, 0.987, 0.987 | 0.983, 0.967, 0.987 |
| `--workload typed --by both --chunks 1000000 --rate 500 --duration 8s`: CPU | 14.7, 15.4, 14.0 | 15.1, 15.4, 14.1 |

The host stalled during the run with 42 ms. **Full size was not run.** Its shards are ten times as large, so it will lose more: I expect clustered vectors
to come near the figures of uniform ones, on which auditors miss the target of 80 ms.

**The engines,** in mean µs a search. The old and the new ran at the same moment, once, at a load of 45 to 60, so each figure is good to a factor of two.
The commands are in [the index](../docs/reference/index.md#figures), [vector search](../docs/reference/vector-search.md#measurements) and [long vectors](../docs/reference/long-vectors.md#speed-and-recall).
The exact answers for long vectors came from NumPy.

| | before | after |
| --- | --- | --- |
| a shard of 7.5M clustered rows: contractor; staff; manager; auditor | 56; 198; 192; 143 | 50; 393; 1,428; 2,600 |
| 4M clustered rows, with 1%; 10%; all visible | 54; 184; 146 | 85; 752; 1,520 |
| 4M uniform rows, likewise | 80; 671; 2,890 | 172; 1,006; 3,799 |
| 1M `modelled` rows of 768, with 0.05%; 3%; 20%; all visible | 33; 527; 1,900; 1,335 | 33; 299; 1,688; 7,139 |
| 1M `clustered` rows of 768, likewise | 73; 541; 504; 495 | 74; 580; 1,241; 4,507 |

**Two bounds on work that 0.1.2 met are lost.** Both rested on skipping fitted cells, which is what missed rare subjects.

| test, on 0.1.2's data | then | now |
| --- | --- | --- |
| `TestOnlyWhatIsNearAndVisibleIsRead` | under half the work of reading every visible row | Exactly that work, and it may be no more. Its other bounds stand. The half holds on tighter topics |
| `TestLeadingSlicesSpareMostBytes` | under a fifth of the sketch's blocks with cells, and half without | 22% without cells. The bound is a quarter |

**An upgrade** makes every saved segment again from content, postings included, as after any change of format. A cluster with 1.1M short chunks was healthy 3 s
after its start. Larger ones were not timed, and will take minutes. Reading the old files would have meant keeping their cells, for erasure to reach.
