# Hybrid search in one pass

**Problem.** At full size, where staff see a sixth, a hybrid search took 34 ms of the shards' CPU, and the cluster answered 1,013 a second. A call scanned every visible row's signs for neighbours,
searched the postings against the bound that those gave, and read the signs again for each block that was left.

All times are mean µs a call, on one shard of 7.5M typed rows with `-library`, unless they say otherwise. The machine was a Zen 4 at a load of 50 to 200, so variants took turns every 100 searches, and under 5% means nothing.
The floor is the shard's own third best document. Claim numbers are left out of the tables of variants.

## The design

A block's bound by words says how similar its rows must be. That gives the scan of its signs a cut, or spares the tile. Rows that pass get their codes, then their bounds are refined, and the rest have their postings read
(`inverted/blend.go`). It replaces the handicap, and serves searches with and without a floor, phrases and operators. Long vectors have no signs in row order, and are searched as before.

| each change by itself | before | after |
| --- | --: | --: |
| [the new formula](the-nearest-chunk-with-the-word.md), on the old path | 2,344 | 3,136 |
| one pass, with no neighbours where there is a floor | 3,136 | 1,954 |
| the same, by the old formula | 2,344 | 1,625 |
| blocks that need a similarity under 0.25 go by words first: common phrases | 4,825 | 3,500 |
| the same, all searches without a floor | 3,568 | 3,306 |
| neighbours first after all, where a walk of the cells is cheap: auditors | 5,646 | 3,764 |
| the same, their questions | 9,996 | 5,422 |
| room for rounding in the sums, which saturated | 1,890 | 1,829 |
| a claim number, given a floor above every wordless score (by the time of its words alone) | 730 | 40 |
| a lone word always has a pilot (the other shards' calls) | 2,658 | 1,087 |

`BenchmarkHybrid` on fresh seeds, one run each, with the path and formula of 0.3.1 against these. Claim numbers count here, without their floor.

| | all | staff | manager | auditor | auditor's p99 | all, without a floor |
| --- | --- | --- | --- | --- | --- | --- |
| with the library | 2,526, 1,593 | 2,384, 1,504 | 3,367, 2,342 | 5,902, 3,318 | 50,850, 28,037 | 3,286, 2,796 |
| without | 935, 770 | 664, 562 | 1,873, 1,481 | 4,981, 3,924 | 42,638, 24,879 | 1,334, 1,458 |

**Recall** against exact fusion is 0.99 for each kind of user, with and without a floor. The worst pair of user and query has 0.974 (claim numbers, 39 hits).

**Kernels.** A prototype had its own loops in assembly. Here the listed tiles go through `Fetch` and `Scan`, which exist for each processor, and only the comparison with the blocks' cuts is new.
A call took 2,011 and 2,415 with AVX-512, 2,122 with AVX2, and 9,940 with neither. Without vector instructions it gains nothing: 11,616 against the old path's 11,459, and without a floor 17,614 against 14,441, in runs where words alone differed by a fifth the same way.

**Centred segments.** One table serves all of a pass's cuts, though the best one depends on the score. On crowded vectors, aiming at a cap of 0.75, 1.1 and 1.3 radians passed 51%, 23% and 35% of the rows at the cut of the best 0.5%.
It aims at 1.1. The typed workload's vectors aren't centred, so a real model's will cost more than these tables say.

## The roofline

A call by staff reads about 35,000 tiles, which is 70,000 cache lines, and by estimate 25,000 more of codes, bounds and postings. A scattered tile took 19 to 21 ns to fetch, and one in a long run 5 to 7. At 14 ns a tile and
10 a line, that is 740, and planning adds 200. A call takes 1,500, where a search by vector takes 880. Its profile is flat: the scan 32%, reading postings 20%, the blocks' bounds 13%, planning 13% and codes 11%.

## What lost

| | with it | without |
| --- | --: | --: |
| Splitting: a walk of the cells for the rows above a similarity of 0.72, or 0.78, and the pass for the rest | 2,247, 2,267 | 2,172 |
| A walk for the neighbours, as auditors have | 2,147 for staff | 1,951 |
| Cuts that are higher by 6, or about 0.9 deviations | 1,983, but auditors' lone words lost 11% of their hits | 2,209 |
| Refining by terms before the codes | 2,227 | 1,951 |
| No refining | 2,088 | 1,951 |
| Codes before a phrase's pairs | 9,965 for common phrases | 5,138 |
| A first round of the best blocks, given a floor | 2,148 | 1,951 |
| A lone word's postings before its codes, without a floor or the library (the trial also lost hits, probably by repeating blocks) | 1,050 to 1,083 for one word | 1,052 |
| No `Fetch` where tiles lie close together | 1,816 to 1,935 | 1,643 |
| Fetching and scanning in turns of 4 to 16 tiles ([patch](hybrid-in-one-pass.turns.patch)) | 2,332 to 2,658 | 2,030 |
| Streaming whole spans once 12 or 20 of their 32 tiles are wanted ([patch](hybrid-in-one-pass.spans.patch)) | 1,967 to 2,152 | 1,913 to 2,020 |

**Wrong guesses.** I expected the split to be the next halving. But most of a question's tiles need a similarity of 0.73 to 0.85, so a walk at 0.78 spares only 21,000 of 74,000, and one that spares 50,000 costs what they do.
And a loop alone reads a long run fastest without `Fetch`, at 6 ns a tile for 11, but none of three ways to use that gained on the shard.

**Not built.** Reading a tile's first line alone takes 11 ns for 20 where tiles are scattered, and saves a tenth where they are dense. By arithmetic a third of the tiles then need their second line at a similarity of 0.68.
A guessed floor for names and for the pilot itself was not tried.

**What is left.** The second halving was not found. Questions are a fifth of the searches and a third of the cost, and read nearly every visible tile, since the bound of eight rows together is loose for sixteen terms.
A search without a floor, as in a cluster of under four shards, pays most for the new formula: 1,600 against 1,116 without the library, which leaves it 9% slower than in 0.3.1.
The slowest calls are phrases of common words that hardly occur, at up to 70 ms for an auditor: they read the wordings of all the rows that have the pairs, as a search by words does.
