# A faster scan of uniform vectors

**Problem.** At 6 × 10, uniform vectors had p99s of 100 to 525 ms, where the must is 80, at 22 ms of CPU a search. A member of staff scans
820,000 of a shard's 25M rows. An auditor's search takes 8 to 10 ms, and held one of a node's two workers throughout.

## How I measured

I saved one shard's segment of 25M uniform rows and the filters of 1,000 searches by each kind of user, and replayed them in the engine. Variants took
turns, search by search, in one process on a busy Zen 5. Equal runs differed by half, so only figures in one row compare.

**Roofline.** A loop that only loads takes 2.5 ns a cache line, and the scan 2.8 to 3.3. Staff read 103,000 lines, so about 300 µs. A code at random costs 19 ns more.

## Each change

| change | commit | µs a search | recall of a shard's likely winners |
| --- | --- | --- | --- |
| a search by vector yields its worker, and stops when abandoned | 986633a | not timed: it shortens others' waits | |
| long runs go through one kernel, which lists the rows that pass | ec13286 | staff 736 to 621; managers 3,253 to 2,982 | 0.993 to 0.992 |
| the planner counts such runs at two thirds | ec13286 | managers 3,445 to 3,067; clustered within 2% | 0.988 to 0.986 |
| the cuts aim at the merged ten | ec13286 | staff 618 to 541; managers 3,127 to 2,940 | 0.992 to 0.980 |
| the first window fills before anything is streamed | b644851 | permissions that follow topics, 1% visible: 121 to 95, and 93 without streaming | |

The kernel is hardly faster than the old one, at 3.2 ns a line against 3.3. The gain is in no longer keeping every tile's sums for a second look.
Auditors walk the cells, and gain nothing. The workload's clustered vectors, at 10M rows, were level for every kind of user: staff 146 and 145 µs.
Hashed text in long runs gained up to a quarter. A user who may see all but the query's own topic gained 16% at 1M rows, and **lost 14%** at 3M.

Whole shards at 8c4b985 and with these changes, in turn on an otherwise idle machine with AVX2 only. Mean µs, of the two runs in three that finished in the time allowed:

```sh
go test ./internal/index/shard -run '^$' -bench 'Shard$/larkmoor/limit10$' -benchtime 3s -timeout 0 -rows 25000000 -uniform -shards 6
```

| | contractor | staff | manager | auditor |
| --- | --- | --- | --- | --- |
| before | 57, 73 | 1,162, 1,257 | 4,502, 5,290 | 9,617, 11,286 |
| after | 60, 43 | 875, 645 | 3,901, 3,123 | 9,137, 6,756 |

The auditors' column shows the host's noise, since their path didn't change. Allowing for it, staff gained 1.2 to 1.4 times. **The prototypes' 1.6 was not reached.**

`picket bench --chunks 12000000 --vectors uniform --shards 6` then gave recalls of 0.997, 0.979, 0.980 and 0.984, in that order.

## Aiming is back

It [had gone](near-and-visible.md#aiming-went) with the move to six shards. At 0.8 of the way to the estimate it saved staff 17%, at recall 0.976; I took 0.6.
With four outstanding rows in a shard, the fifth was then found 185 times in 200, against 197 without aiming. Such a shard is not like the others, so it no longer aims.
Nor does a search that sees under 32,768 rows: contractors saved 7 µs for 1.6 points of recall.

## What lost

| option | result |
| --- | --- |
| two or four streams in one loop | 2.95 and 2.74 ns a line, against 2.80. Streams help a loop whose loads depend on its work, and this one's don't |
| touching memory 2 to 8 KiB ahead | 3.0 to 4.6 ns a line |
| copying each piece before scanning it | 7.6 ns a line, against 4.9 |
| touching the next codes while scoring the last | 2 to 5% slower |
| other orders of fetching a cell's pieces | within 3% |
| a dearer piece in the planner | managers 10% faster on uniform vectors, staff 10 to 25% slower on clustered ones |
| a second bit for each row, in 8 bytes of its own | reading one cost 11 ns, against a code's 19. Not built: by my estimate a tenth, for 200 MB |
| 1,024 cells for staff | 1,130 to 1,265 µs, against 1,021 in row order |
| aiming the walk too | auditors' recall fell to 0.70 |

## At full size

On the reference cluster (`docs/performance.md`) a search of uniform vectors costs 17 ms of CPU, where the release had 22. Staff and most managers are inside 80 ms, and auditors are not: their median is 48 ms,
since one core scans 25M rows for them. Splitting such a search among a shard's ten copies is the next step.

Aiming at twenty shards was checked with `picket bench --chunks 8000000 --vectors uniform --shards 20`, on 100 answers of each kind. Recall was 0.988 for managers and 0.975 for auditors. Staff see too few rows there for it to apply.
