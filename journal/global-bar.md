# Trying to halve a search on uniform vectors

**Problem.** At full size a shard call on uniform vectors cost 1.3 ms, and the cluster held 2,000 of the 3,000 searches a
second required. The goal was half the CPU in `shard.Search`. **I got 16 to 19%.**

## How I measured

A throwaway harness, not in the repository. It dealt the 150M-chunk Larkmoor world to 20 shards by document number, and
found the global top 110 of 5,800 of the workload's queries (row order with a margin of 2.8, rescored exactly). Four of the
shards were then kept and searched side by side, kinds of user interleaved, with a gateway's top-up imitated. A winner
counts if its shard returns it, with a score that still makes the top ten against the other winners' scores plus the
tails' noise. Auditors have 1,200 winners, so their recall is good to about 0.004.

At first I left that last condition out. Recall looked 0.7 to 1.2 points better than it was, and I nearly spent the difference.
With it, the old code gives 0.992, 0.989, 0.988, 0.977, where the cluster had measured 0.992, 0.991, 0.986, 0.984.

Times moved by half with other work on the machine. Variants alternated every 100 searches inside one process, or ran
at the same moment in two.

## Result

5952671 against 7366aa8, run at the same moment, twice, at a load average of 3 to 4. µs a search, weighted by the mix:

| | before | after | recall before: contractor, staff, manager, auditor | after |
| --- | --: | --: | --- | --- |
| uniform, limit 10 | 459, 445 | 374, 375 | 0.992, 0.989, 0.988, 0.977 | 0.992, 0.982, 0.980, 0.977 |
| limit 100 (recall@100) | 540, 514 | 458, 444 | 0.991, 0.986, 0.984, 0.975 | 0.991, 0.983, 0.981, 0.975 |
| a 20% filter | 326, 305 | 295, 282 | 0.995, 0.990, 0.987, 0.992 | 0.995, 0.982, 0.986, 0.983 |
| clustered, limit 10 | 150, 141 | 134, 134 | 0.990, 0.990, 0.986, 0.988 | 0.990, 0.989, 0.986, 0.988 |
| limit 100 | 199, 187 | 185, 183 | 0.995, 0.989, 0.988, 0.991 | 0.995, 0.988, 0.988, 0.989 |
| a 20% filter | 183, 172 | 167, 167 | 0.992, 0.988, 0.991, 0.988 | 0.992, 0.987, 0.991, 0.986 |

A member of staff reads 2.2 MB of signs, which takes about half of the search at the speed of memory. None of what I
kept changes that.

## Aiming at the global bar (a9ae5a6, 7366aa8)

We expected three times fewer rows scored, and got it. We also expected that to matter more: a row costs about 14 ns
here. Uniform staff, with recall *before* ordering errors:

| how far towards the estimate | rows scored | recall |
| --- | --: | --: |
| none | 4,788 | 0.997 |
| 0.6 | 2,462 | 0.989 |
| 0.8 | 1,944 | 0.983 |
| all the way | 1,522 | 0.973 |

The hope of a much shorter walk was wrong. Judging cells against the aim, for auditors on uniform vectors, a quarter of
the way cut the blocks from 41,100 to 33,300 and recall from 0.978 to 0.961; all the way gave 15,100 and 0.800. On
clustered vectors a quarter saved 7% and cost auditors 0.4 points, which they can't spare either. Even aiming only the cuts
cost uniform auditors 0.8 points, so a walk without a clear topic doesn't.

On the five test corpora at 2M rows in 2, 4 and 20 shards, aiming cost at most 0.7 points (uniform), and 0.4 on
near-duplicates. Two uniform shards fell to 0.975, so a search that keeps a third of its hits no longer aims.

## Around the scan

| option | result |
| --- | --- |
| runs to blocks in bulk; dropping empty blocks as they are compared; asking the filter best first, eight rows at a time (f188721) | staff about 290 to 240 µs, in separate runs; the filter's part 24 to 12 µs. Kept |
| one look for the last three quarters of a scan (71a6be8) | 3% at equal recall; 10% for auditors. Kept |
| scoring 512 picked rows at a time (9635ec9) | 3%. Kept |
| a shortlist of (row, sum) in place of stored sums | 49 µs of picking against 32. I had counted bytes, not instructions |
| scan and compare in one kernel | 3.5%, for three more kernels. Dropped |
| touching only the first block of a run, and scanning in 2 to 4 streams | 0 to 7%, the most on small pages. Dropped |
| no touching; one line in two; one line a block | from no change to 8% slower |
| touching the picked rows' codes inside the next window's fetch | 15% **slower**. I had expected page walks to hide behind the streams |
| touching the principals' hash cells before planning | nothing |

Another row order has little to give. Of the 244,000 rows in a member of staff's runs, 236,000 are visible, and the edges
of blocks add 11%. Of the 408 runs, 347 are under 64 rows: documents with a rule of their own.

**Shared passes** would read 8% fewer rows for two searches, 13% for three and 22% for six (auditors left out). Only the
reading is shared, so three would save about 5%. Not built.

## Bit planes: built, and dropped

The components where the query is small say little. With each component's bits in an array of its own, a scan can read
only the best. By calculation, 40 of 96 planes (64 signs, and a second bit for 32 components) estimate a score as well as
all 64 signs. They would have taken the cells' 12 bytes on segments where cells save little.

A loop that only loads, in ns for 512 rows:

| run | blocks of signs | 40 planes |
| --- | --: | --: |
| 512 rows | 257 | 400 |
| 4,096 | 221 | 348 |
| 32,768 | 166 | 173 |
| 262,144 | 190 | 141 |

That should have stopped me, and did for a while. Then, with only 20% in hand, I built it for long stretches, with
bit-sliced adders. The best version, 36 planes, was 17% faster when auditors' scans kept flushing the caches, but lost
0.3 to 1.2 points of recall. At equal recall, with twelve searchers side by side, it was 2 to 3% faster, and auditors lost
their cells. Not worth 500 lines. A host that is short of memory bandwidth might gain more; I didn't measure one.

On the way: Go 1.26.8 fuses the logic of *signed* 512-bit vectors into ternary instructions. When I switched the adders to
signed types to get those, recall fell to 0.87 with no other change. I take it for a compiler fault with shared
subexpressions, but didn't reduce it to a small case.

## Against FAISS

Uniform vectors with everything visible went from 1.6× to 1.86, 1.87 and 1.87× (9635ec9), still short of 2×. The machine
was also quieter: FAISS itself ran a third faster than before. A shorter reach would close the gap at a recall of about
0.96, as FAISS is tuned to 0.955. I left it, since the same default serves auditors.
