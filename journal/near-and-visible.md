# Scanning what is both near and visible

**Problem.** With six shards in place of twenty, a member of staff sees 817,000 of a shard's 25M rows. Row order read all
of them. Cells, sorted by alignment, read the query's topic for everybody, and threw 97% of it away. Nearly all of their
1,200 runs were single documents with a viewer of their own, at eight cache lines or more each.

## How I measured

A throwaway harness around `shard.Search`, on the Larkmoor workload at 25M rows, with ten hits and exact answers worked out
beforehand. I tuned on one set of 1,900 queries and checked on another. The machine's load average was between 25 and 210,
and equal runs differed by a factor of two, so variants took turns inside one process, and the old engine was linked in
beside the new. Figures marked *quiet* are from a 32-core machine that ran nothing else.

## The roofline

Loads alone, in ns a cache line, in an array of 200 MB on huge pages:

| lines in a piece | 1 | 16 | 64 | 256 | 4,096 |
| --- | --: | --: | --: | --: | --: |
| in order | 9.5 | 9.0 | 6.2 | 5.7 | 2.8 |
| eight streams in turn | 9.4 | 5.7 | 3.9 | 3.7 | 2.4 |

A random code in 1.6 GB took 11 to 14 ns alone, and 24 to 27 inside a wide search. I put that down to nested page walks, and
didn't confirm it. What a member of staff must touch:

| | lines in sequence | in short pieces | at random | µs at those rates |
| --- | --: | --: | --: | --: |
| clustered | 4,600 (directions, in cache or not) | 7,800 (signs, halves) | about 1,400 (directory, rows, codes, rules) | 11 + 39 + 17 = 67 |
| uniform | 98,000 | 6,000 | 11,500 | 245 + 30 + 170 = 445 |

**Short pieces cost twice what a stream does, and on uniform vectors a walk visits 40% of the cells.** So cells can't
help staff there, and no layout that I could think of does: they stay in row order.

## Each change

| change | commit | gain |
| --- | --- | --- |
| Cells keep the row order, with a directory for every 8,192 rows; the planner judges each region apart; short runs are copied together by viewer; tiles of 16 rows in place of blocks of 64 | 0c09a00 | clustered, µs: staff 382 to 182, managers 376 to 252, auditors 289 to 303, contractors 46 to 41. Uniform: 1,122 to 1,127; 4,375 to 3,549; 9,589 to 10,464; 65 to 73. They landed together, and I didn't time them apart |
| A second bit for each component in cell order, read only for tiles that pass the first | 50d36cd | rows scored by an auditor: 2,116 to 412 on clustered vectors, and 31,700 to 2,100 on uniform, at 7.5M rows. At 25M: auditors 397 to 324 µs and 12.0 to 10.1 ms, managers 4% and 9%, staff 3% and nothing |
| The usual walk is measured at three shares of the rows | 50d36cd | clustered, 1% visible: from 1.4 times the release's time to 1.1 |
| `rarity` from 0.22 to 0.3 | 50d36cd | 10% fewer tiles for an auditor on uniform vectors; recall 0.973 to 0.968 |
| Four streams in the AVX2 scan | 50d36cd, 45800f5 | uniform, all visible, quiet: 4.0 to 3.3 ms. Inside one piece they cost 15%, so they are used only across pieces |
| No sifting in row order while the cut is low | ee6221e | 10% for contractors, which brought them level with the release |

Quiet, on a Zen 3 with AVX2, the engine of a0ee20a against that of eba6544, in µs over the workload's mix:

| | before | after |
| --- | --: | --: |
| clustered, 10 hits; 30 | 398; 600 | 199; 281 |
| uniform, 10 hits; 30 | 1,483; 1,975 | 1,442; 1,733 |
| a filter that keeps 20%, clustered; uniform | 623; 939 | 462; **1,846** |

**That is 2 times on clustered vectors, not the prototype's 3.75, and next to nothing on uniform ones.** The prototype left out
the planning of runs and the checking of rules, and had a larger shard. On the busy Zen 5, staff gained 2 to 2.5 times, and
were about twice as slow as the roofline. Auditors on clustered vectors were a fifth slower than before on the Zen 3. I then spared them
2,200 look-ups, but the machine was too busy to show a gain.

The last row was a fault between two changes: a filter that keeps a fair share had been left to the engine's refusals, which suits
only a search that walks. cb6caba asks the engine what the search would cost. On clustered vectors, staff's median went from
about 410 to 233 µs. On uniform ones at 5M rows, quiet, staff then took 150 µs against the release's 165, managers 588 against 671,
and auditors 3,005 against 2,763.

Recall@10 on the queries that I had not tuned on was 0.970 or more for every kind of user, and 0.983 or more on the claims
workload at 5M rows, whose topics follow departments. Against FAISS nothing was gained: its filters are short random runs. In turns with
the old engine, the new one was between 5% faster and 25% slower there.

## What lost

| option | result |
| --- | --- |
| the second bit in row order too | level for staff on uniform vectors, and up to 7% for contractors, for 8 more bytes a row. Picked rows are close together there, so a code costs no more than two lines of halves. I had expected 7% and 25% |
| forcing staff through the cells on uniform vectors, with 256, 1,024 or 4,096 of them | 1,217, 1,508 and 2,479 µs, against 983 in row order. The prototype's 1.6 times included a smaller margin, and recall 0.962 |
| 1,024 cells for data without topics | level for managers and auditors, so one size serves both |
| the second bit only where over 15% of the rows are visible | level, for a second path |
| a shorter reach inside the topic (`rarity` 1) | 15% for auditors, at recall 0.957 |
| a narrower margin inside the topic (1.6 for 1.9) | 2 to 6%, for up to 0.6 points of recall |

**Shells were better than I thought.** By arithmetic, sorting a cell by alignment was worth little. In the largest topics
it spared a quarter of the tiles, and the first version was up to half as slow again as the release under filters of short runs, where
the row order is no use. The second bit and the planner won some of that back. What remains is in [vector search](../docs/reference/vector-search.md).

A cell now takes all its rows for usual ones, within a deviation of its mean alignment. Near-duplicates break that, so rows
above 0.88 get a cell of their own, and calibration widens the range along with the reach.

## Aiming went

`aim.go` applied only when under a third of a shard's hits would be kept, from `limit` 50. With six shards that never
happens. But the slack is still there at `limit` 10: a shard's best two hits have a recall of 0.99, where its ten have 0.97 to 0.98.
By my estimate, spending it would save a fifth of the time on uniform vectors. I left it to the users.

## Merges

A merge held its inputs and its result, 108 bytes a row each: 2.7 GB more at 25M rows. It now writes codes and tails to the result's
file, clusters from that mapping, and reads them back once the inputs are freed. Memory outside the page cache rose by 1.4 GB
during such a merge, of which 0.75 is the new signs and cells. With idle cores helping, it took 24 to 32 s on four threads, against 79 to 87
on one, before there were postings to merge.

**Tails on disk lost.** At first they stayed in the mapped file, since a search reads only a few dozen. On the reference cluster,
text pushed them out of the page cache: 200 major faults a second on each node, a quarter of the search's CPU, and a p99 of 3 to 7 ms
for the shard's call. Since 0e5dd59 they are in memory again, at 600 MB. That commit also patches files from memory, where erasing had
read 64 KiB for each place that it changed.

I chose against a cap on a segment's rows, since every segment costs a search its own walk.

A load may now leave 96 sizeable segments waiting, where it was 32 (c99360e). At 25M rows the policy's model left up to 96 in all, and
with a bound of 40 it clustered the shard twice in four cases of twelve. The bound in `TestEndlessLoadKeepsSegmentsBounded` rose with it,
from 48 to 112. Segments that small have no cells, so until the load ends a search is in row order, and by my estimate pays a further 10 µs for
each: about 1 ms. I didn't time it.

**Merges and the p99.** `-bench Shard/larkmoor/openLoop -rows 2000000`, quiet, on two cores with six threads, once each: during a full merge the
p99 went from 1.3 to 2.4 ms at a0ee20a, and stayed at 1.4 ms at cc8c065. The merge took 24 and 23 s. At 25M rows my one quiet run timed out, so the seconds
in which a new segment is still read from its file are untimed. I also tried `sched_yield` between a merge's steps, but only on the busy machine,
where it showed nothing, so it isn't in.

Reading the code again found two ways for part of an erased vector to stay on disk (eba6544). A patch that was cut short left a sound file
whose codes said that the row had gone. And a direction with a single row was a copy of it, as in the release.
