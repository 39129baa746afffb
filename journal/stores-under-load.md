# The stores' side of loads, writes and restarts

Times are from 31 separate machines (five replicas of each store on 2 cores, three gateways on 4, 18 index nodes as 6 × 3) and one
driver. Their network is carried in software, so a machine counts about 3.7 TCP segments for each of Picket's own. Other clusters were
running on the same hosts. Each figure is one run unless it says otherwise.

## Loading

`picket bench --chunks 150000000 --load-only --load-workers 32`. The rate is the mean since the start, in chunks a second.

| | at 17% | at 26% | saved |
| --- | --: | --: | --: |
| before | 492,000 | 458,000 | stopped early |
| the next write is replicated while the last is applied (c0cb3e6) | 426,000 | | stopped early |
| and no new key is read, in any bucket (3612598) | 587,000 | 588,000 | **275 s** |

Release 0.1.0 saved it in 328 and 435 s, and b262aaa in 658 s, on other machines. So [the earlier work](loading-speed.md) had already
undone most of the regression, and the rules that came since added nothing that shows in a profile. I didn't wait for the merges.

**I can't say what each change gains by itself.** The middle run was the slowest, while another full-size load shared the hosts. By arithmetic the
first change takes a round trip and two syncs, about 5 ms, off each write of 28. In a profile of one replica, the reads that the second spares were
a tenth of applying. Gateways, index nodes and the permission store's leader are now each 75 to 85% busy, so no single change would gain much more.

The price of the first: after 10 s without a small write, the first revocation can be behind two of a load's writes and not one.
At first the only bound was 256 KiB, which I took for two writes. It was several, so it is now two as well.

| bulk writes ahead of a revocation | runs | permissions: ms a write; revocation's median, worst | versions: the same |
| --- | --: | --- | --- |
| one, as in 0.1.1 | 6 | 13.7–22.6; 13–25, 139 | 7.1–12.7; 5–13, 96 |
| **two** | 3 | 14.2–17.7; 29–35, 193 | 8.5–11.2; 17–22, 85 |
| 256 KiB | 6 | 12.3–19.6; 46–68, 248 | 7.2–10.8; 41–71, 161 |

That is `BenchmarkCorpus` with 1,000 writes, changed to have three replicas in one process on four cores, and a small write every 400 ms, each of which counted as the first after a quiet spell.
The variants ran in turn. The machine was shared, so the rates are noisy. For the same CPU a write, one at a time took 5 to 10% longer than either of the others, and a real network would add to that.

**Typed** loads at about 160,000 chunks a second, before and after, and the stores are 30% busy. The gateways set the pace: Zstandard is 35% of Picket's
CPU there, and the kernel and the tunnel take about as much as Picket. Huffman coding alone would save a sixth of Picket's, and
[make real contracts a fifth larger](moving-text.md), so I left it.

## Small writes

1M chunks, 3,000 searches and 700 writes a second, with the fence's shared rounds (6550ceb). A throwaway switch changed the mode between runs of 10 s
on one cluster. The first runs straddled some switches, and only those that didn't are here. The last three rows' second set of runs is after the semicolon.

| | the leader's machine, segments a second | a revocation's p50, ms | its p99 |
| --- | --- | --- | --- |
| answers as replies, alone | 26,300 | 15.1 | 33 |
| one batch at a time and replies, with each commit sent at once | 22,300 | 18.1 | 33 |
| the same, at once only to the followers that have the batch | 20,100, 19,000, 20,300, 21,700 | 16.8, 18.8, 16.2, 16.9 | 28, 31, 26, 31 |
| as before | 27,000; 27,700, 28,300 | 15.3; 14.8, 16.8 | 28; 25, 34 |
| one batch at a time, and the commit rides on the next | none; 21,500, 21,700 | 17.9, 17.1 | 29, 28 |
| **the same, with answers as replies** | **17,100, 19,400; 18,100, 19,800** | 18.9, 17.2; 16.7, 15.9 | 34, 32; 27, 27 |

The release counted 39,000 with 60 index nodes. So this is about half, and **not the third that we aim for**. It costs a revocation 1.5 ms at the median, and
nothing that shows at the tail. I didn't time 0.1.0 beside it. The stores' CPU for a search was 1.1 and 1.2 ms, from 1.3 and 1.4, and the release's 1.8.

A leader now sends about 260 batches a second, one for each round trip. Halving that again takes a timer, and about 3 ms more for each write, so I stopped.
Batching by the round trip needs no clock or constant, and a lone write waits for nothing. Riding delays a commit by the leader's next sync, under a millisecond here.

I had expected replies to save a third by themselves, since every one-way message draws a bare acknowledgment. Alone they saved 3%, and with batches 12%. I take it that
the commit that followed each append drew the acknowledgment instead.

Applying is still a third of a permission replica's CPU. A quarter of that read two records that every command reads, and asked whether any pin exists. The first
are now kept in memory, and a small write reads its own pins. That change was in all of the second set, and wasn't timed by itself.

**Not tried:** sending before the leader's sync. The start-up rule's model rests on the present order, the simulation can't crash between the two, and it would gain under a millisecond.

## Index nodes

Each had two connections to each replica, one of them silent but for heartbeats, and polled every replica four times a second as a witness. It now has
one, and polls every 750 ms while its reads show the store advancing under the same leader. A store that has gone back stands still, so the polls resume
within 500 ms, inside a hearing's 600. By arithmetic that takes 60 nodes from about 1,300 segments a second at each replica to 600, of which
360 are the feed itself. **The load still grows with the index nodes**, by 10 segments a second each. A constant one would need relays, or a slower feed.

Keeping a witness's file costs a gateway 2% of its CPU, nearly all for the write after each change. The syncs don't show. I left both: writing less often
would let a killed gateway forget.

## A gateway's restart

At full size it took 14.9 s beside merges, and 10.0 s on an idle cluster. I had planned to scan several replicas at once, but the one that served was half idle, and the gateway was the limit:
its profile was flat, with cache misses in each pass over a page of 35,000 decoded ops. It now decodes and applies 1,000 at a time, sizes each shard from those
already loaded, and asks for eight pages at once in place of five (80a0c03).

That gained less than I expected. On one machine at a fifth of full size, in five alternating runs, the median went from 1.24 s to 1.09, the CPU from 4.7 s to 4.0, and
the peak memory from 530 MB to 415. At full size it took 9.2 s, 10.9 with three gateways starting at once, and **once 20.8**, just after an interrupted start.
I didn't find the cause of that one. A load reads each store from one replica, so a slow replica would explain it.

The aim of 5 s would need half of the CPU that is left, for 32M records. Only a mirror kept on disk, or copied whole from another gateway, could do that.
