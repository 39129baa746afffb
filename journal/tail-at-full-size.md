# The rest of the tail at full size

What was left after `hedging.md`, measured the same way: settings switched every 4 s within one run on the full-size cluster, and times
in ms at the median gateway unless they are said to be the client's.

## Polling a majority (cd8e19b)

Fence polls were a third of a gateway's packets. A round now asks the majority that last answered first. On one busy
machine at 1,000 searches a second, three alternating pairs gave a gateway 2.21, 2.02 and 2.19 ms of CPU a search before, and 1.96,
1.93 and 2.03 after. I didn't time it apart on the cluster. Nor did I time waking a search twice for its twenty replies (ce31f4f).

## The beat, and how much text comes unasked (08ab200, 275e668)

| clustered, `limit` 10: beat; passages | searches with a second round | p50 | p99 |
| --- | --: | --: | --: |
| 3; 2 | 23% | 9.4 | 20.1 |
| 2; 2 | 23% | 8.6 | 18.3 |
| **2; 3** | 4% | 8.3 | 16.7 |
| 2; 5 | 1% | 8.9 | 17.8 |
| 1.3; 3 | 4% | 8.7 | 18.1 |

| uniform, `limit` 100: beat; passages | | | |
| --- | --: | --: | --: |
| 2; 8 | 78% | 18.4 | 41.1 |
| 2; 11 | 9% | 14.7 | 48.4 |
| 3; 11 | 9% | 15.4 | 40.3 |
| 4.5; 11 | 9% | 17.3 | 38.1 |

Six passages in place of eight, to spare the disk, took the median from 20 to 24. A light gateway wants a short beat and a
busy one a long beat, so it now runs from 2 to 4 ms with the searches under way. An earlier growing beat had lost
(`messages-cost-more-than-searches.md`); that one ran from 3 to 12. I didn't time the growing one against each fixed one. Fence rounds 2 ms apart
were no better than 3 (p99 15.7 against 15.1), and `GOMAXPROCS=3` on a gateway no better than 4.

## Workers (03ed775)

Four searches on two cores halve the speed of the wide one, and auditors are the worst-served kind. With two workers, auditors' p50 and p99
on uniform vectors went from 20.4 and 45 to 18.5 and 29; at `limit` 100, from 28.4 and 56 to 26.2 and 42. Three was like four. Two alone would
leave the cores idle behind a slow disk, so the other two join in when eight calls wait. I never showed that they help.

## Cold text (a73817b)

These machines evict idle pages within minutes. The first run at `limit` 100 after a pause shed searches for 15 s: each shard
call waited for up to two page faults a passage, in turn. A worker now asks for all its blobs at once, with `MADV_WILLNEED`. From an emptied cache,
reading a call's text took 0.5 ms against 1.2, and the client's p99 for a second was 39 to 101 against 41 to 194. Warm, it costs nothing that I could see.
It isn't enough. The last cold start, at d8312e4 with ten passages a call, shed 1,140 searches in its first seconds. The choice of ten over eight was
made warm, and may have cost this. Next I would have a shard send less text while its disk is slow, or keep text apart from the vectors, which are
70% of the pages read.

## The aim at the global bar (275e668)

`global-bar.md` has it costing 0.7 points of recall@10, and no gain may cost recall. At `limit` 10 it took the p99 from 25.6 to 24.3, which isn't worth that.
At `limit` 100 it took a shard's time from 1.01 to 0.91 ms and the p99 from 40 to 31, in one run, and showed nothing in a noisier one. There the ten best are far above
it. So it is used from `limit` 50 only.

## Sixty sweeps at once (1e95feb)

One of the first runs meant to be final had a p99 of 175 ms, all from two seconds. Version writes stalled for a second, and all five replicas burned CPU.
I guessed a Pebble flush, but no file had been written then. It was two minutes after a restart: every index node's second sweep for dead content, each asking the
store about 512 blobs at a time, slowly enough to be hedged to all five replicas. Sweeps now begin at random moments and ask about 32. It didn't
come back in later runs. I inferred the cause from the timing, and didn't profile it.

## Revocations

Their p99 was 18 to 21 ms in the first runs and 25 to 48 later, as the permission store's state grew and the hosts got busier. `GOMAXPROCS=4` on the stores changed nothing.
A replica's profile has point reads in Pebble at a quarter of its CPU. I went no further.
