# A third of the packets

**Problem.** On the reference cluster a gateway's machine counted 58 segments a search and the busiest store's 26,000 a second. The musts are
half of the release's: 43 and 16,000.

**Method.** The reference shape on one machine: 6 × 10, five replicas of each store, three gateways, 3,000 searches and 700 writes a second, and a tiny corpus.
Segments are each socket's own (`ss -ti`), in and out together. A throwaway patch tallied frames by method, and delayed each write between nodes by about 1 ms.
The steps ran on six cores, with Go's clocks and timers slowed fourfold by another patch. That gave the times of separate machines: a p99 of 37 ms, and 41 for a revocation.
But TCP's 40 ms delay of acknowledgments then counts as 10, which adds up to 2,000 bare ones a second at a gateway. The last section's runs are in real time.

## Every message

Segments a second at c0051bb, in slowed time. *Least* is arithmetic: one exchange every 6 ms with each peer that is needed, and no acknowledgment that a message could carry.

| at one gateway, for 1,000 searches and 233 writes | data | bare acknowledgments | least | at 94e7982: data; acknowledgments |
| --- | --: | --: | --: | --: |
| clients' calls and health checks | 2,570 | 1,230 | 2,470 | 2,560; 940 |
| searches, to and from six shards | 3,240 | 1,780 for these four rows | 2,000 | 2,680; 1,310 for these four rows |
| pings of 60 index nodes | 890 | | 150 | 120 |
| staging and confirming content; fetching text | 690; 140 | | 590; 0 | 710; 130 |
| heartbeats, and the trail's calls to index nodes | 320 | | 0 | 80 |
| fences' polls of both stores, with the writes' questions | 2,950 | 1,020 for these four rows | 2,000 | 2,340; 800 for these four rows |
| answers to polls sent ahead | 730 | | 500 | 530 |
| commands and outcomes | 480 | | 350 | 370 |
| reading records | 220 | | 130 | 220 |

| at the permission store's leader | data | bare acknowledgments | least | at 94e7982: data; acknowledgments |
| --- | --: | --: | --: | --: |
| appends and their answers | 2,300 | 580 for both rows | 1,300 with two followers | 2,050; 420 for both rows |
| commits that found no append to ride on | 450 | | 200 | 340 |
| commands and outcomes | 1,000 | 430 for both rows | 640 | 700; 250 for both rows |
| gateways' surveys, witnesses and late rounds | 270 | | 0 | 170 |
| index nodes: feeds 240, witnesses' polls 160, heartbeats 130 | 550 | 330 | 0 | 30; about 100 |

**When TCP sends a bare acknowledgment.** It does after 40 ms with nothing to send, and at once for a second small segment in a row. So an exchange costs two segments only on a connection
whose ends take turns, and often. Everywhere else it costs three. That is why a few busy connections beat many quiet ones.

## Each change

One run of 6 s each, in slowed time. Each row adds to the one above. Times are p50 / p99 in ms, and their p99 moves by a fifth between runs.

| | a gateway | the leader | staff's search | revocation |
| --- | --: | --: | --: | --: |
| c0051bb | 16,600 | 6,150 | 8.9 / 30 | 15.8 / 41 |
| four changes, run as one (6092c75 to 19d02e9) | 14,600 | 5,650 | 8.1 / 24 | 14.3 / 33 |
| one follower of a busy leader rests (a40f944) | 14,400 | 4,590 | 7.9 / 23 | 14.6 / 30 |
| both stores' rounds begin together, 6 ms apart (ad2e712) | 13,970 | 4,730 | 8.3 / 19 | 14.9 / 26 |
| a stamp's commands share a packet, and a batch's answers; shard calls up to 6 ms apart (5b45877, and half of f7be403) | 13,300 | 4,070 | 8.9 / 21 | 15.2 / 28 |
| twelve calls to a write; confirming on the stage's connection (f7be403, 5cf4d8a) | 12,890 | 4,250 | 8.4 / 17 | 14.8 / 24 |
| fewer surveys and witnesses' polls by gateways (3e2d0cd) | 12,800 | 4,180 | 8.2 / 18 | 14.2 / 28 |

The tally tells the first four apart, in data segments, each of which drew an acknowledgment or half of one:

- **Heartbeats** on an idle link come every 9 s and not every 1 or 2: 270 to 25 at a gateway. A link that awaits a reply is given up after 5 to 7 s, and an idle one after 14.
- **Reads avoid the leader,** and a witness whose feed advances polls every 8 s: index nodes' segments at the leader went from 880 to 160.
- **Pings:** 890 to 160. One slow answer had all ten replicas of its shard pinged at every tick, for as long as it lasted. The price is that a stale replica of ten is found in up to 4 s, not 1.
- **Warm replicas.** A gateway's acknowledgments to index nodes fell by 500, most of which the other changes explain. Slowed time hides this gain, and I didn't count it alone in real time.

The rest as first written chose among the followers that had an append waiting. With two of five down it chose one that every commit needed, so a busy store's writes stalled until the next tick.
Now nobody rests unless every follower has what the log held a tick ago. The counts here are from before that change.

## A revocation on a quick network

I had timed only the slow network. With no added delay, the wider pace made a revocation slower, since its polls ahead waited for the round after its stamp's. They now leave 1 ms after the outcome
if no round has taken them. Slowed time, p50 / p99 in ms; the first two columns' runs were in turn.

| | c0051bb | 3e2d0cd | with that |
| --- | --- | --- | --- |
| no added delay | 8.0 / 20, 7.9 / 17, 7.6 / 14 | **10.5 / 17, 11.0 / 19, 10.6 / 17** | 6.9 / 17, 7.7 / 23 |
| 1 ms | 17.8 / 39, 14.7 / 30 | 16.4 / 32, 15.7 / 34 | 16.7 / 32 |

It adds no packets with the delay. Without one, everything gains less: the leader goes from 8,300 segments a second to 6,200, and a gateway from 16,900 to about 15,800, because fewer searches overlap.
A search's median there is 5.3 ms, where it was 4.4, and its p99 13 to 19, where it was 11 to 14.

## In real time

32 quiet cores, 200,000 chunks, three runs of 12 s each in turn. Go's timers made the added delay about 2 ms each way.

| | c850a07 | 3e2d0cd | ratio |
| --- | --- | --- | --- |
| a gateway's segments a search | 31.5, 30.1, 32.5 | 10.8, 10.9, 10.9 | **0.35** |
| the busiest store's a second | 13,250, 12,400, 14,430 | 2,620, 3,130, 2,750 | **0.21** |
| an index node's a second | 1,090, 1,070, 1,070 | 320, 330, 330 | 0.31 |
| index nodes' wake-ups, thousands a second | 264, 251, 265 | 154, 157, 153 | 0.58 |
| CPU a search, all nodes, ms | 7.8, 7.6, 7.8 | 5.8, 5.5, 5.7 | 0.74 |
| a search's p50 / p99, ms | 11.6 / 35, 13.5 / 37, 9.6 / 28 | 12.0 / 25, 11.6 / 26, 11.6 / 21 | |
| a revocation's | 22.7 / 55, 24.9 / 46, 19.2 / 37 | 24.6 / 44, 23.3 / 48, 23.6 / 36 | |

A tunnelled machine's ratio will be worse: earlier runs fit 12.5 segments a search plus 2.8 for each of our own, which gives 43 for a gateway. A shorter round trip makes more batches, and so a busier leader.

**Not met.** A follower's load still grows with index nodes, by 30 segments a second each, shared among the four, since each follows its feed. With twelve gateways the pace stops at 12 ms, so followers
get twice the rounds. The one run with twelve was short of processors: the busiest store had 4,290 against 4,250, and that shows little.

## Not taken

- **Two followers, not three.** A third less again, by arithmetic, but a commit would wait for the slower of two, and the replica has no timer finer than a tick to ask another.
- **Acknowledging at the commit,** with fences that report the log's end, would save the polls ahead and the commits. But searches would then wait for commits, and so for elections.
- **Leaving a byte unread** stops Linux from acknowledging a second segment. It costs a system call for each read, and hides the end of the stream.
- **`mincore` without telling Go's scheduler.** Its monitor thread is 15% of a lightly loaded index node's CPU. This saved a sixth of the wake-ups, and no CPU (1.64 cores against 1.65).

## Three times too much

Typed searches of 200,000 chunks, in three shards behind one gateway, all on two cores, with the driver on four others. They answer 330 to 440 a second inside 80 ms at best, and were offered 1,400 or 1,600. Runs are of 8 s, after 6 of the same load.

| | answered a second | inside 80 ms | a revocation's p50, ms |
| --- | --: | --: | --: |
| before | 659, 527, 534 | 0 | 1,590, 1,640, 1,640 |
| writes have their own connections (d0f7473) | 526 | 0 | 560 |
| and reads beyond 64 share one by HTTP/2, which I dropped | 0 | 0 | 2,090 |
| and the client queues reads in a lane (94e7982) | 455, 613, 655 | 407, 0, 0 | 22, 190, 180 |
| and that lane's regulator is mended, in the gateway too | 621, 548, 665, 599 | **171, 512, 628, 317** | 54, 12, 12, 36 |

Showing the gateway the whole flood only made it collapse: a read costs it much before it is refused. So the client sheds, with the gateway's own code.

That code had a fault. It took the number at work from times that are capped at 250 ms. With slower requests any dip in the rate then looked like a cut that had cost rate, so it raised its target above the cap, and never cut again.
In a model with 500 costly requests a second, seven seeds of ten stayed slow for good. It now compares the bounds themselves, lets a period outlast its requests, and wants two periods' evidence. All ten recover.
Requests that are slow by themselves now keep 80 to 100% of their rate in an overload, where they kept about 90 to 100%. A model of 200 a second takes about 11 s to get quick.

So two runs of four meet the aim. I didn't find out whether the others were still cutting or had raised their target. A load just over capacity, at 500 a second, builds no backlog
that counts, and has a median of 220 to 360 ms, and 140 to 160 for a revocation. Many clients that each stay under their bound are left to the gateway, and I didn't time that.

## On the reference cluster

The busiest store's machine counted 0.41 of the release's segments, which meets its must. A gateway's counted 46.7 a search, which is 0.51 of the release's median of 91 and misses by a hair; the extrapolation above had said 43.
Its own sockets had 11.4 of them, and the tunnel makes the rest. The release's counts are from other machines of the same kind.
