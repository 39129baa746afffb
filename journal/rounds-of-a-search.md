# The rounds of a search by words

**Problem.** I set out to cut CPU, and full size showed that latency was the larger miss. With no churn, 2,000 typed searches a second had a median of 49 ms, and a p99 of 111 for staff and 151 for auditors.
At 3,000 those were 68, 151 and 347. A call took an index node 1 to 3 ms on average. The rest was three rounds in turn: the pilot, the other shards, and the winners' text.
Each waited for the outbox's next send, and then for the slowest of up to nineteen machines. Those were virtual Zen 4s, and many lost 15 to 60% of their time to other tenants.

**Of the changes below, only the pilot's leaving at once has been timed on separate machines by itself.**

## Why the median was 5 ms later than 0.2.0's

Four shards, 500,000 chunks, one gateway at 900 a second, on six busy cores. Each variant changes one thing, in one run of 7 s unless two are given.

| | staff's median, ms | index nodes' segments a search | CPU a search, ms |
| --- | --- | --- | --- |
| 0.2.0 | 20.4 | 6.0 | 4.9 |
| before | 25.5, 24.2 | 3.2, 3.4 | 4.6, 4.2 |
| no timer slack | 25.6 | 3.2 | 4.4 |
| no round for a lone word's pilot | 20.6 | 3.2 | 4.2 |
| fetches leave at once | 19.8 | 4.0 | 4.6 |
| **a gap of at most 300 µs for each shard** | 12.9, 12.6 | 7.3, 7.0 | 4.7, 4.5 |

So it was the waits for a send, and not the slack. The gap follows the calls under way, which include those that wait for the gap. With three rounds that loop drove it to 6 ms, where four shards save few writes.

**The price is packets.** With every change here (695efc70), 300,000 chunks at 700 a second had medians of 8.7, 10.8 and 7.0 ms, where 0.2.0 in turn had 11.3, 9.4 and 9.2. Index nodes had 12.3 segments a search against 8.9,
and all nodes took 5.8, 6.0 and 5.3 ms against 5.4, 5.5 and 5.1. The gateway took 11 to 16% more, which also pays for other changes since 0.2.0. Shards this small gain nothing from the engine's.

## Packets that nobody meant to send

Twenty small shards, one gateway at 460 a second. Sends 6 ms apart should make 3,300 writes a second.

| each adds to the last | writes to the index a second |
| --- | --- |
| before | 4,756, 4,653 |
| a link's reader flushes only if somebody asked it to | 3,890, 4,040 |
| a call that has not left counts as no silence, so healthy replicas aren't pinged | 3,550, 3,685 |

## The second fence

With six gateways, polls are 12 ms apart, and one of twenty shards is often ahead of the mirror. Such a search took a whole new fence, then its top-up, perhaps another fence, and then its text.
It now tops up first, fetches text meanwhile, and waits only until the mirror has the shard's revision. By arithmetic that saves a round of 10 to 15 ms. My cores were too busy to time it.

## A simulation

The real `fanout` ran on a fake clock against 60 made-up machines that stall at random, with steal like that draw's. It has no client, trail or fence, and its queues are first come, first served.
At 3,000 a second it gave about what the real cluster did at 2,000, so it understates queues. Each p99 is of one seed.

| | median, ms | p99 | a gateway's writes a second |
| --- | --: | --- | --: |
| before | 45.5 | 84, 91 | 4,030 |
| **the pilot leaves at once** | 41.1 | 79, 91 | 4,470 |
| **sends 4 ms apart,** which is 200 µs a shard | 40.4 | 76, 81 | 5,310 |
| replies wait 0.5 ms for their batch, not 2 | 43.2 | 82, 86 | 3,990 |
| replicas ranked by the mean square of their times | 43.7 | 81, 90 | 3,910 |
| hedges after 4 ms, not 10 | 44.1 | 83, 91 | 4,680 |

I kept the two in bold. A shorter wait would split the longer batches of searches by vector. I had expected most from hedges, but under load the slow searches are the costly ones, which are slow everywhere.

The cluster then changed variant every 2 s, at 2,500 a second with no churn. Each had only six noisy seconds, whose medians these are.

| | p50, ms | p99 |
| --- | --: | --: |
| before | 81 | 166 |
| ranking by mean square | 79 | 153 |
| earlier hedges | 85 | 179 |
| both | 87 | 217 |
| both, and the pilot leaves at once | 70 | 152 |
| those three, and sends 3 ms apart | 70 | 160 |
| those three, and slow searches' candidates bring text | 69 | 140 |
| those three, sends 3 ms apart, and all candidates bring text | 69 | 179 |

That agrees on hedges and the pilot. It doesn't confirm the shorter gap, though a gain of 5 ms would be lost in its noise.

## Slow searches

- **Contractors** have a fourth round, since no slice suffices for their samples, and their p99 was 25 ms over staff's. Their candidates now bring text, as do those of any search whose pilot took twice the usual time.
  That costs about 25 more reads of the disk for each. For every search, it would be 1.1 ms of CPU by arithmetic.
- **The pilot stopped after 2 ms,** and on those machines a call cost over twice what it does here. So the costly queries got a low floor, or none. One shard of 7.5M rows stood in for the pilot and nineteen others:

| the pilot's time here, ms | 0.5 | 1 | 2 | 4 | 8 |
| --- | --: | --: | --: | --: | --: |
| unfinished, of 4,000 | 473 | 136 | 47 | 7 | 2 |
| the engine's CPU a search, ms | 5.16 | 4.89 | 4.76 | 4.69 | 4.67 |
| an auditor's call at the p98, ms | 4.8 | 4.4 | 2.6 | 3.2 | 2.6 |

It now has 8 ms. A query that has no floor to find waits 6 ms longer.

## Shorter time slices: dropped

While searches have both cores, a thread that wakes waits for a slice of 2.8 ms. In a small program on two busy cores, slices of 0.5 ms (`sched_setattr`) took a reply's p90 from 3.6, 3.8, 4.1 ms to 2.5, 2.3, 2.2.
But twenty real index nodes on saturated cores then took 6 and 21% more CPU, and the cluster shed searches in both runs, where it shed none without. Saturated nodes are the ones that set the p99.
