# Staff's searches by vector: what didn't make them cheaper

**Problem.** Staff are 69% of the engine's CPU. All figures are thread CPU on a Zen 5 at a load of 50 to 150, with variants taking turns every 100 searches.

**Roofline.** On a shard of 25M rows a member of staff reads the signs of 820,000, and scores 3,100 codes. A call takes 463 µs. The stream is 258 of them, at 2.7 ns a cache line, where [loads alone](streaming-the-scan.md) take 2.5.
Codes at random are 55, and the plan and the filter about 60. So four fifths of a call waits for memory, and only reading less could help much.

| tried | staff, µs: before; after | |
| --- | --- | --- |
| Score fewer rows early, and the doubtful ones in bands from the best | 481; 502 to 570 | The rows that are scored hardly changed. Nearly all pass the final cut too, which I hadn't expected |
| Stream from a lower cut | 507; 522 | For 40 hits it scores a ninth fewer rows, and lists 65% more |
| Stream runs from 256 rows | 507; 505 | |
| On the claims' 7.5M rows, whose runs are about 16 KB: each of those two | 323; 331, 331 | |
| There, no fetching ahead of a window; less of it | 323; 335, 321 | Fetching was 22% of the profile, but the wait only moves |
| There, touch the ends of the next 16 or 128 runs; their first 2 KB | 322; 332, 327; 366 | |

None was kept. A shard's share of `limit` 100 costs 1.65 times that of 10, and gained nothing either.

## Fitted cells with a tripwire: not built

The tripwire is a walk that finds 7 in 10 marginal rows. I timed it with the true kth score given free, as perfect fitted cells would give it. These are 2.2M learned vectors, and usual questions.

| µs | staff | manager | auditor |
| --- | --: | --: | --: |
| today | 192 | 535 | 1,168 |
| the tripwire alone | 105 | 146 | 175 |
| FAISS's quickest, tuned for usual questions only | 230, by runs | 739, by runs | 351, by fitted cells |

For staff and managers, FAISS's own fitted cells lose to its scan of the visible rows. Auditors would pay the probe, the tripwire, and a full search whenever it trips, which I put at one time in seven: about 700 µs.
That is a real gain of 1.7 times, for one search in a hundred, and about what [three copies](cells-of-each-copy.md) cost that share a search. It would take 24 bytes a row on nodes that are short of memory.

Telling the planner that row order costs 1.5 to 3.5 times as much took managers' usual questions from 512 µs to 416, 497 and 563, and auditors' rare ones from 681 to about 470. That is tuning to one set, and was left.

## What was kept

- **Tails are scored by the kernels.** A row above 0.9, as most of a learned model's winners are, took 224 ns and takes 56; others 45 and 33. That was 17% of the profile of staff on learned vectors, and is 7%. A whole search's gain is inside the noise.
- **Vectors in JSON are read without protojson,** which was a third of a gateway's CPU at 768 dimensions. A search's request took 233 to 265 µs and 2,323 allocations, and takes 81 to 83 and 23.

## The tail at 768 dimensions

[It had been worse than 0.2.0's](long-vectors-columns.md#on-a-cluster) in three pairs of runs. I suspected the private copy of the codes, which is made during the first searches, so I timed a first and a second run after each start.
With 400,000 rows at 800 a second on four cores, the worst kind's p99 was 39, 28 and 20, 17 ms for 0.2.0, and 15, 16 and 18, 14 now. So it didn't come back, and no cause was found.
As JSON it was 45, 123 and 85 before the change above; half of the decoding was of puts. 0.2.0's driver can't put that corpus as JSON, so there is no pair.

## Other comparisons

- **A named model of 64 dimensions** and the built-in embedding ran side by side, on 1.2M chunks at 600 searches a second. The index's CPU a search was 0.36, 0.36, 0.34 ms, against 0.39, 0.41, 0.36.
- **pgvector.** Without churn Picket [holds 24 and 40 times its rate](../docs/reference/peers.md). At 1101f64 that was 32, at 0.33 ms of CPU a search, where it is now about 0.5 with PostgreSQL's nearly unchanged. I didn't look for the cause.
  With churn it was then 8,000 a second against 120. This time those runs outlasted the time that I allowed them.
