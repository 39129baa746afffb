# Fair shares at a gateway

## The problem

All reads shared one lane of 512 places, taken when the header was read. So 520 unfinished bodies, or searches waiting for a
lagging index, had every other search refused, and `key revoke` with them. One key with 64 searches for `limit` 1,000 took
another's p99 from 7 to over 300 ms.

## Places

The first half needs no tuning. A request is *open* until it calls Begin, and again after End, and open requests have a far
higher bound. A full lane refuses only callers above an equal part, and lets the others go up to twice the bound. Equal
division alone was rejected: with a hundred staff in flight, the one busy application would get five places in an empty lane.

## How much work may a heavy key have under way?

Enough to fill the processors, and no more: beyond that it gains nothing and everyone queues. These were thought through, not built.

| signal | why not |
| --- | --- |
| A fixed share | The honest peak needs about 10 in flight on clustered vectors, 20 on uniform and 50 while a node is paused. A share that allows that is three times too large for a flood on a small machine |
| The light key's latency | It also rises when a node pauses, or when the honest load steps up. The controller would then shed the main application to protect a dashboard |
| Throughput against window (BBR) | It finds the knee by cutting the window, and does so just when latency has jumped for other reasons |
| Load average, `/proc/stat` | Wrong under `taskset` and in containers |
| **Go's `/sched/latencies`** | It is the queue for the processors itself, the kernel's part included, and is near zero however slow the index is. Chosen |

The gateway can't see an index node's queue this way. There the queue itself can be fair, which wastes nothing.

Lanes give way in order, since a bulk load that fills the processors must not cut the share of searches.

## Measured, that regulator failed

`picket bench --workload claims --neighbour KIND` on a quiet machine, one run of 4 to 6 s each. The figures are the honest key's
p99 in ms, and its refused searches. "Before" is 52cb040 and "after" is f6cd7ac. Main gained a fair queue at the index and
more between them, so the gain is not the regulator's alone. The 32-core corpus was 50,000 chunks before, and 1M after.

| cores, searches a second | alone: before; after | flood: before | after | wide: before | after | all: after |
| --- | --- | --- | --- | --- | --- | --- |
| 2, 200 | 17; 21 | 603 of 800 refused | 50 | 119 | 34 | 288 |
| 4, 500 | 10; 8.7 | 1,658 of 2,000 refused | 18 | 803 | 17 | 89 |
| 32, 3,000 | 13; 15 | 595 refused | 30 | 962 refused | 29 | 109 |

Nothing was refused after. These changes were made together, so none has a figure of its own.

| what was wrong | change |
| --- | --- |
| One share served all callers, so the honest key was cut to 8 with the flood | Each has its own. Only those with half of the greatest demand are cut |
| Queued requests filled the lane, and the flood's refusals (up to 23,000 a second) kept the processors full | Only working requests count, so a flood waits instead of spinning |
| Full processors were the only signal, and other processes fill them too | Plain searches must also be 1.3 times slower than normal. Slowness that cuts don't cure becomes normal |
| Nothing kept room for an honest heavy key | Its share stays at five times its usual number of requests |
| One wide search or bulk write at a time is still much | A caller rests after a request that cost more than its share |
| An 8 MB get cost 1, and bulk changes nothing | Both count by size |

So the light key's latency, rejected above, is a signal after all, with those two guards against the faults that were foreseen.

## Each kind of noise by itself, on a quiet machine

`picket bench --workload claims --shards 4 --neighbour KIND` at 3,000 a second. The figures are the honest key's p99 over all kinds of user, in
ms, from runs of 7 to 10 s. "Before" is f93fcd4 at 1M chunks, and "after" is 7744712 at 10M, which also has others' work on
fences and the scan.

| | alone | flood | wide | stall | list | get | bulk | write | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 20, 18 | 27, 33 | 36, 42 | 22, 22 | 17, 17 | 88, 58 | 34, 117 | 20, 24 | 84, 77 |
| after | 18, 12 | 25 | 15 | | | 13 | 25 | | 64, 73 |

| what was wrong | change |
| --- | --- |
| A large get gave up its place while it waited for the window, and so escaped its share | It keeps it, in a lane for large documents |
| Five copies of each 8 MB made the gateway collect 19 times a second | Three copies, and more garbage allowed (bd6599e) |
| Searches for 1,000 were held only to the loose bound of plain ones | A lane of their own (f4fecc5) |
| Every slow moment cut by 30%, and growth took a second to resume | Shares move in proportion to the error |
| A flood that was there first set what was normal | Probes hold it back for 0.4 s, and look |
| After a write of 10,000 changes the mirror asked a replica that had not applied it yet | It asks the one that showed it (4fba97c). Waits over 32 ms went from 84 to none, in one run each |

## Who is the flood?

I got this wrong twice, and each time it showed as one run in which nine in ten of the honest key's searches were refused.

1. The heaviest caller was the one with most queued. But an application that is held up goes on sending, and soon has more queued
   than 1,024 callers in a loop. It was then cut, and the flood went free.
2. So it became the one that queued first (cdb3eae). But at a cold start the application can stumble before the flood has dialled.

Only a trial tells them apart: given room, a backlog goes, and a flood goes on filling it. So the two now change places after a second
of that (8589d58). The unit tests had missed both faults, because they dictate the times of searches. `heavy_test.go` has callers
that react, and it found a third: the two changing places for ever while a backlog drained.

That last change has not been timed on a quiet machine. Four cold starts beside `all`, at 200,000 chunks and 600 a second under a
load of 200, refused none of the honest searches. Just before it, at 3ea6923, the worst kind had a p99 of 13 ms alone, 36 beside `flood`, and
66 beside `all` in one run; the other run of `all` was the second collapse.

## Still open

- The regulator has many constants, and was tuned on a handful of runs.
- A flood of under about 100 callers that is mistaken for the victim is never found out, and takes more than half of the cluster.
- Bulk work beside searches is still cut hard: about one write of 10,000 changes, and 4 to 9 puts of 2,000 chunks, a second.
- A search that arrives just after a write of 10,000 changes waits for it, up to about 30 ms.
- An honest heavy key beside a light one has unit tests, and no measurement.
- The neighbour shares the driver's process, which makes the driver send late.

## The figures at f6cd7ac

`picket bench --workload claims --chunks N --claims N/10 --shards 4`, at commit f6cd7ac on 32 virtual EPYC cores that the driver
shares. Each figure is from one run of 4 to 10 s; at 10M the host was short of processors. Bold misses its target.

| | 1M chunks | 10M, in 1M folders |
| --- | --- | --- |
| search p99 at 3,000 a second, ms (must: 80) | 15 | 79 |
| the same with `--neighbour all` | **129** | **334** |
| of which the driver, which is also the neighbour, sent late by | 50 | 120 |
| a new version searchable, p99 in ms: alone; with the neighbour | 59; 76 | 152; 196 |
| recall@10 of the worst-served kind | 0.992 | 0.987 |
| CPU for one search, ms | 3.9 | 5.2 |
| loading, until searchable; until merged, s | 16; 26 | 102; 144 |
| memory without page cache, MiB: index node; gateway | 169; 196 | 623; 338 |
| disk, GiB | 1.9 | 14.7 |

Beside a neighbour, the aim is twice the usual p99. None of the honest key's searches was refused, and revoking the neighbour's
key took 5 to 65 ms. The small clusters hold 30,000 chunks in 2 shards, and are pinned apart from the driver.

| p99 of all kinds, ms | alone | `flood` | `wide` | `bulk` | `all` |
| --- | --- | --- | --- | --- | --- |
| 2 cores, 200 searches a second | 21 | **50** | 34 | | **288** |
| 4 cores, 500 | 8.7 | **18** | 17 | | **89** |
| 32 cores, 3,000, at 1M chunks | 15 | 30 | 29 | 21 | **109** |

## One queue and one regulator lost

A single fair queue with one regulator, in place of the two controllers, is on the branch `fair-one` (5fa5f94). Beside `--neighbour all` the honest key's p99 was 89 to 122 ms,
and in overload nothing was answered inside 80 ms. So the controllers stay. The branch `fair` has a hybrid (34a7bc3), which orders a key's queue by what each user has
under way. Its tests fail, and none of it was taken.

## Users of one key

Index nodes share a key's time between its users in turns (978e481). At a gateway, all of a key's searches stood in one queue, so one user who sent 10,000 at once
had the others refused.

A search now goes first through one more `Lane`, in which each user of each key is a caller with a fixed share of 64. Nothing regulates it. A flood waits there, and only
64 of it reach the key's queue. Terms count as work, so a pasted page costs 26, where it had cost 1. `TestOneUsersFloodHoldsUpNoOtherUserOfTheKey` fails without the lane.

| option | why not |
| --- | --- |
| Order the key's queue by user | The queue is empty until 512 are at work, and by then the others wait for the processors |
| No bound while a user is alone | The next user would find the key's queue full already |

The price is that a program which always asks as one user has 64 searches at work on a gateway, and not 512, and its overload is refused after 2 s, and not shed.

Beside `--paste one-user` I could measure no gain. With 3M chunks in 20 shards on six busy cores, at 150 searches a second, the others' p99 was 81, 83, 91 and 110 ms with the
lane, and 40, 54, 82 and 96 without. The index's CPU for the same work moved from 13 to 21 ms between those runs, and the two low figures came with the two lowest of those.
On a quiet machine, at 1,000 a second, the pastes hardly move the others' p99 either way (`a-gateways-cost-of-words.md`).
Thirty pastes a second are one or two at a time, so the bound is hardly reached. It is there for when they pile up.
