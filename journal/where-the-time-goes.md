# Where a search's time goes at full size

## The questions

One machine gives a call's CPU, but not what a search waits for when twenty machines must all answer. Before choosing what to speed up:

1. On the honest typed workload, with and without the library, how long does a search take beside the least that the hardware could need?
2. In a round to twenty shards, when have half answered, when 90%, and when the last? Why is the last one last?
3. Are the machines computing, sending, on the disk or waiting?

Each needs full shards on machines of their own, so the smallest cluster that answers them is the reference one.

## Method

150M chunks of the typed workload (seed 404), on 20 × 3 index machines and ten store replicas of 2 cores, and six gateways of 4, with the full churn. Each figure is one run of 20 s.
`picket bench --profile` gives a search's steps. [A patch](where-the-time-goes.patch) has each shard's reply say how long it was queued and worked, and the gateway log one round in twenty.
Machines' time is from `/proc`, every 2 s. Packets go through tunnels that use the machines' own cores.

**The limit.** A search by words needs four trips in series: the client's, samples, candidates, and the trail's second copy. On an idle cluster a bare handshake took 1.9 ms, so that is 7.6. A call's engine
needs about 0.2 ms on these hosts, twice over, and a sync 1. So **the typical search can't take under 9 ms.** It makes 23 trips in all, so one search in a hundred meets the slowest trip of 2,300. That was 19 ms,
which makes **a p99 of 26**. The roofline of CPU is 5 ms a search at 6,000 a second, which is a fifth of these machines.

## Before the speed work

This is 852673dc: the rules of 0.4.0, and three patches against overload. The draw was poor. The hosts were Zen 4, and other tenants took 10 to 18% of the mean index machine and up to 64% of the worst. No answer was wrong.
A typical search is the mean of the middle fifth. Times are in ms.

| | words, 300 a second | words, 2,000 | words, 3,000 | words, library, 1,000 | vector, library, 700 | both, library, 500 |
| --- | --: | --: | --: | --: | --: | --: |
| **typical search** (limit 9) | 29 | 97 | 205 | 69 | 192 | 113 |
| of which: the index's rounds | 15 | 45 | 95 | 34 | 144 | 86 |
| fetching text | 3 | 23 | 31 | 17 | 29 | 16 |
| the trail, on two gateways | 4 | 19 | 23 | 11 | 11 | 5 |
| the fence | 2.3 | 0.5 | 0.6 | 0.2 | 0.1 | 0.1 |
| outside the gateway's handler | 3.5 | 8 | 41 | 6 | 7 | 4 |
| **p99, all users** (limit 26) | 93 | 781 | 16% refused | 302 | 969 | 886 |
| mean of the slowest 1% | 113 | 1,028 | 3,356 | 387 | 1,253 | 1,292 |
| **a typical round to all shards:** half have answered | 4.0 | 11.5 | 17 | 8.9 | 12 | 10 |
| 90% have | 6.2 | 21 | 32 | 16 | 37 | 37 |
| the last has | 8.7 | 30 | 49 | 22 | 133 | 64 |
| the slowest 1% of rounds: half; 90%; last | 15; 25; 31 | 76; 122; 297 | 97; 169; 452 | 26; 46; 158 | 17; 97; 970 | 35; 225; 595 |
| a typical round's median call: queued; worked | 0; 0.6 | 0.6; 0.6 | 1.3; 0.8 | 0.3; 0.7 | 0.4; 2.4 | 0.4; 3.6 |
| its last call: queued; worked; on the way or in the gateway | 0.1; 1.7; 6.9 | 5; 3; 19 | 15; 4; 25 | 2.7; 2.6; 15 | 57; 44; 20 | 22; 24; 9 |
| **index machines, %:** computing; sending; waiting for the disk | 8; 10; 1 | 27; 15; 2 | 33; 17; 2 | 21; 14; 1 | 27; 13; 1 | 41; 13; 1 |
| taken by other tenants; idle | 10; 71 | 14; 41 | 12; 36 | 16; 48 | 18; 42 | 10; 34 |
| **gateways, %:** computing; sending; waiting for the disk | 15; 21; 1 | 30; 30; 2 | 35; 33; 2 | 22; 28; 2 | 18; 25; 2 | 19; 27; 1 |
| taken by other tenants; idle | 8; 55 | 15; 23 | 10; 21 | 17; 31 | 18; 37 | 5; 47 |
| rounds whose last shard was on the fifth of machines that lost most to others | 25% | 40% | 48% | 32% | 54% | 33% |

"Computing" is Picket's own user time. "Sending" is all other busy time: the kernel, the tunnels, and a little of the sampler's. Loading took 12.5 minutes until saved and 16.6 until merged, at the pace of the permission store's one applying thread.

**Why the last were last.**

- **By words, they waited for the gateway.** A round took 30 ms whose median call worked for 0.6. A gateway had 40 goroutines ready to run on average, by a trace of 2 s, and some thread waited for a core 47% of the time.
  Every step pays that wait again: the trail took 19 ms, and 4 when idle. A search that does no work took 26 ms at 1,000 a second, and so did `GetDocument`. Without the churn, the typical search at 2,000 took 75 ms.
- **The tail is whole shards on slow hosts.** Shards 0, 10 and 19 had all three replicas on machines that lost 20 to 50% to other tenants. By vector, shard 10 was last in 76% of rounds, with its machines 92% taken while others were 30%. No hedge helps there.
- **Text is a quarter,** at 800 disk reads a second on each index machine.
- **Typos set the slowest 1% when idle:** six rounds against two.

**What I had guessed wrong.** I expected the shards' engines to limit searches by words, since they have three quarters of the CPU. The gateways do, and half of their time is packets.
So the order is: fewer hops, packets and wake-ups on a gateway; no round for text; cheaper calls by vector and with both, whose means fill the weakest shard; and only then the engine by words.

## The questions for a second cluster

1. What do the one loop, text in memory, the tables of cells, the one pass and the gateways' threads gain, against 0.3.1 on the same machines?
2. Does a full node of 8 GiB live through an upgrade from 0.3.1, which makes all its postings again while it serves?
3. Does admission hold the cluster's capacity under a burst, on uneven hosts?

## After the first speed work

One cluster of Zen 5 hosts was loaded by 0.3.1 and timed, then upgraded and timed again, 40 minutes later, with the same driver and the plain client. So the two didn't take turns, and the hosts' noise differs:
0.3.1's handshakes had a p99 of 16 to 366 ms, and the new code's 9 to 88. **Trust the counts and the steps, and not the p99s.** The new code is 61624746 with the patch above, and two mends that these runs called for.
Its content was sealed by 0.3.1, which costs a gateway 14 µs a result where new content costs 2. No answer of the new code broke a promise, but only 160, by vector, were compared with exact search. The worst kind's recall was 0.987.

| median; p99 of the worst-served kind | 0.3.1 | new |
| --- | --- | --- |
| words, 2,000 | 68; 1,778. 33; 525. 42; 2% failed | 38; 264 |
| words, 3,000 | 56; 403. 63; 13% failed. 41; 200 | 46; 240. 47; 1.5% refused. 70; 2.3% refused |
| CPU a search at 3,000 | 20.8, 21.3, 19.9 | 20.7, 20.4, 20.7 |
| words, library, 2,000 | 41; 208 | 45; 322 |
| vector, library, 700, and the index's CPU a search | 46; 874, and 44 | 22; 287, and 54 |
| vector, library, 1,500, and the same | not run | 37; 168, and 37 |
| both, library, 500, and the index's CPU a search | 87; 1,259, and 90 | 31; 424, and 68 |
| `GetDocument`, 1,000 | 26; 118 | 20; 77 |

Each version's best run at 3,000 by words is below, beside the two others.

| | 0.3.1, words, 3,000 | words, 3,000 | vector, library, 700 | both, library, 500 |
| --- | --: | --: | --: | --: |
| **typical search** (limit 9) | 41 | 46 | 22 | 31 |
| of which: the index's rounds | 20 | 24 | 10 | 20 |
| text | 11.3 | 2.6 | 0.6 | 1.4 |
| the trail | 1.9 | 11.4 | 4.1 | 4.2 |
| the fence | 1.8 | 0.7 | 2.7 | 1.5 |
| outside the gateway's handler | 5.3 | 5.0 | 4.4 | 3.8 |
| **p99, all users** (limit 26) | 151 | 217 | 226 | 103 |
| mean of the slowest 1%; its wait for admission | 211; 0 | 264; 65 | 394; 29 | 227; 0 |
| serial rounds: median; p99 | | 2; 4 | | |
| **a typical round to all shards:** half; 90%; last | | 8.0; 12; 15 | 5.0; 7.0; 9.3 | 6.0; 8.7; 11 |
| the slowest 1% of rounds | | 28; 39; 72 | 85; 95; 125 | 27; 39; 70 |
| a typical round's last call: queued; worked; on the way or in the gateway | | 2.2; 1.2; 11.5 | 0.4; 2.4; 6.6 | 0.3; 2.6; 7.9 |
| **index machines, %:** computing; sending; disk; other tenants; idle | 30; 15; 1; 5; 49 | 31; 13; 0; 7; 48 | 28; 11; 1; 6; 54 | 24; 10; 0; 6; 60 |
| **gateways, %:** the same | 32; 32; 1; 5; 30 | 37; 38; 1; 5; 19 | 18; 23; 2; 11; 46 | 19; 23; 1; 8; 49 |

**By words, nothing is gained yet.** Text in memory saves 9 ms, and the trail's second copy, which 0.3.1 didn't wait for, costs 9.5. Gateways are busier, at 75% against 64, with larger replies, that copy and their spare threads.
So every trip waits longer, and admission refuses some searches that 0.3.1 would have answered late. The last call of a round spends 11.5 of its 15 ms on the way or in a gateway.

**By vector at 700 and with both, the median is halved or better,** though 0.3.1's runs had the noisier driver. The CPU is far from 10 ms. Less the churn's 9 cores, a hybrid search takes the index about 50 ms, against 72, and one by vector 31 at 1,500 a second, against 32 at 700: no gain shown.
By vector, the one node that I profiled still spent a quarter of its time building tables, over a minute after the first search. With both, the slowest rounds are work: their last call worked for 48 ms.

**A burst** of 9,600 a second got 2,948 answers inside 1 s and 839 inside 80 ms, and calls for an answer stayed level. I gave the capacity as 3,200 and didn't measure it, so the shares of 92% and 26% rest on that.

**The upgrade** went a zone at a time, under 1,000 searches a second, and 1.2% of them failed. Most found a stopped gateway before the balancer did. Finalizing took 4.3 minutes.
It also showed [postings that couldn't be upgraded in the memory](text-in-memory.md#the-upgrade-didnt-fit-the-disk), and [idle gateways that stepped aside](slow-gateways.md).
The bench reported one title "withheld without cause" in two runs, both times of one document, and before any node had been upgraded.

**What stands in the way,** in order:

1. The gateways' CPU, half of it packets. Fences' polls and the churn take a third of each at any rate. [A wider gap between sends](spare-threads.md) is untried here.
2. The trail's second copy goes to another gateway, and so waits in the busiest machines' queues again. The version stores and the index have more room.
3. Admission refuses at a load that the cluster can answer.
4. Costly calls with a vector, and tables that take minutes to build.

## The questions for a third cluster

1. Do the gateways' smaller costs, and the trail's quicker copy, bring words inside 80 ms at 3,000 a second? What is the limit then?
2. What do searches by vector and with both cost a real node, with and without the library, and which rates do they hold?
3. Does admission now refuse nothing below capacity, and what does a burst get of a measured capacity?
4. What do a slow gateway and a lost zone cost, at 2,000 a second?

## The third cluster

Seed 606, loaded by the new code, with three zones of equal thirds. The release wasn't timed on these machines. Other tenants came in waves: a handshake's p99 was 6 to 487 ms, and one gateway lost 60% of its time for minutes.
Each figure is one run. No answer broke a promise, but none was compared with exact search. These are the last build's runs (33374ba8, with dc0d5485 on the index nodes). Loading took 11.5 minutes until saved, and 14.6 until merged.

| a second | median, all users | p99 of the worst-served kind | inside 80 ms | handshake's p99 | CPU for one, all nodes, ms |
| --- | --- | --- | --- | --- | --- |
| by words, 2,000 | 27 | 151 | 98% | 11 | 23.5 |
| by words, 3,000 | 31 | 148 | 96% | 11 | 19.5 |
| the same | 40 | 1.2% refused | 78% | 108 | 20.2 |
| the same | 38 | 2.8% refused | 81% | 161 | 19.6 |
| by words, 3,750 | 67 | 13% refused | 55% | 487 | 16.8 |
| by words, with `--search-box`, 1,500 | 70 | 1,240 | 54% | 54 | 34.5 |
| by vector, 3,000 | 34 | 425 | 90% | 41 | 18.8 |
| by vector, with the library, 1,500, while tables of cells were being built | 27 | 153 | 97% | 33 | 42.2 |
| the same, 3,000, next | 44 | 885 | 82% | 154 | 22.7 |
| by both, 1,500 | 39 | 559 | 89% | 26 | 43.3 |
| by both, with the library, 1,000 | 101 | 1,383 | 39% | 10 | 78.6 |
| `GetDocument`, 1,000 | 11 | 59 | | 15 | 19.5 |

| median; p99 of the worst-served kind; the index's CPU a search | first build, 5d006f85 | last build |
| --- | --- | --- |
| words, 2,000 | 31; 662; 15.2 | 27; 151; 15.7 |
| words, 3,000 | 52; 1,249; 13.6 (on five gateways) | 31; 148; 13.7 |
| a revocation then: median; p99 | 995; 2,792 | 31; 91 |
| vector, 3,000 | 34; 312; 13.8 | 34; 425; 13.6 |
| vector, library, 1,500 | 27; 136; 21.1 | 27; 153; 33.3 (building tables) |
| vector, library, 3,000 | 416; 3% failed; 24.5 | 44; 885; 17.7 |
| both, 1,500 | 48; 652; 33.0 | 39; 559; 33.2 |
| both, library, 500 | 34; 156; 66.7 | |
| both, library, 1,000 | 113; 10% failed; 60.4 | 101; 1,383; 64.1 |
| `GetDocument`, 1,000 | 11.6; 43 | 11.1; 59 |

The first build showed three faults that no smaller cluster had. They were mended together, so the table doesn't give their separate gains.

- **The permission store's applying thread was full.** Each end of a group's wall scanned every pin of a membership, and those grow with each revocation. I had watched only searches; the clue was the row "revocation saved".
- **One replica took all of its shard's calls** whenever the other two were a moment behind, as they were while they followed a slow permission replica. It drowned, with its peers idle, and the p99 went to 1.4 s.
  I first blamed the reordering of folders, but the node's profile had only ordinary searches. Being a little behind is now a cost, and no bar.
- **Sends 8 ms apart** saved packets and [cost more time than they saved](a-gateways-packets.md).

**A typical search by words at 3,000** now takes 31 ms: 19 in the index's two rounds, 5.3 in the trail (it was 11.4), 4.1 outside the handler, and 1.3 for text. The slowest 1% take 149, of which 82 are the index's.

**A burst got worse.** On the first build, 85% of a measured capacity of 4,259 was answered inside 1 s, and 26% inside 80 ms. On the last, two runs from two drivers gave 21% and 28%, and none inside 80 ms.
Both still answered 66% and 81% of capacity, but at a median of 1.8 s. Both drivers ran out of their 20,000 sockets, and sent about 200 ms late. So waits had grown, and a plain client answers that with new TLS connections, which cost both ends more.
The suspects are aad3aab4 and 282bc07d, which came between the builds, and the noisier hosts. The fake clock, which has no connections, gives 92% or more with either regulator, and retractions were as late as searches. That points to the connections, as [a later entry](burst-of-connections.md) bears out on one machine.

**A zone cut off for 35 s,** at 2,000 by words with the Go client. On the last build no search was refused or `partial`, the worst 20 s had a p99 of 189 (120 before the cut), and the slowest revocation took 359 ms.
Before the permission store was mended the first 20 s had 116, but 4,130 searches were refused in the nine seconds after the zone came back.

**A re-index** of the tenth that runs change, for 45 s at 2,000 by words, failed no search. New versions' p99 until searchable was 677 ms, and searches' 577.

**What stands in the way,** in order (after the burst):

1. Gateways are 70 to 75% busy at 3,000 a second, and waits rise steeply once one has under a core idle. So whenever other tenants take a fifth of a gateway, it sets the p99. Its profile is flat.
2. A gateway that has stepped aside is taken back while its host is still starved, and then answers in seconds.
3. The index's CPU: 13.7 ms by words, of which about 2.5 are the churn's. With both it is 33 ms, and 60 with the library, which fills the weakest shard at 1,000 a second.
4. Index nodes have 700 MB to spare, and some take hundreds of major faults a second once tables of cells have displaced their copies of text.

## The questions for a fourth cluster

1. What does 0.4.0 gain or lose against 0.3.1 on the same machines, in three runs of each, by words, by vector and with both?
2. Does an upgrade from 0.3.1 at 2,000 searches a second refuse any?
3. Is the burst mended, with real handshakes and six gateways?
4. What is the recall at this size?

## The fourth cluster

Seed 707, on Zen 3 hosts without AVX-512, where the same search takes about a fifth more CPU than on the third. 0.3.1 loaded it, in 13.6 minutes until saved and 18.6 until merged, and was timed. It was then upgraded, and timed again an hour later.
So the two didn't take turns. Index nodes and stores ran 03b29e38 (two replaced ones d9c3d9eb). Gateways ran 97bfcdae, and the final 189eebaa for the last run by words at each rate and the last two at 3,000 by vector and 1,500 by both.
Four machines were lost on the way, two of them stores with 6 GB free. Each came back empty, and caught up. No answer of 0.4.0 broke a promise. Two of 0.3.1 had a title withheld without cause.

| median; p99 of the worst-served kind, or the share that failed | 0.3.1 | 0.4.0 |
| --- | --- | --- |
| words, 2,000, first run after loading or converting | 83% | 66% |
| words, 3,000, the run after that | 29% | 24% |
| words, 2,000 | 40; 268. 54; 246. 46; 432 | [the manual](../docs/performance.md): better twice, and **about 2 s twice** |
| its CPU | 26.8 to 29.1 | level |
| words, 3,000 | 53%, 53%, 71% | 1 to 14% |
| vector, 1,500 | 35; 145. 33; 73. 39; 375 | better |
| its index's CPU | 24 to 25 | 22, and **33 in the two runs that followed one by both** |
| vector, 3,000 | 14% | 0 to 18% |
| vector, library, 1,000, and the index's CPU | 57; 271, and 50 | better, and 33 |
| both, 750, and the index's CPU | 34; 281. 35; 261. 50; 972, and 53 to 56 | better, and 47 to 49 |
| both, 1,500 | 28% | **no gain** |
| both, library, 500, and the index's CPU | 67; 1,114, and 105 | a little better, and 87 |
| `GetDocument` | 21; 103 | better |
| a new version searchable at 2,000 by words, p99 | 217 to 273 | **twice as late or more** |

**Where the time goes,** in the best run at each rate. The limit is still 9 ms for the typical search, and 26 for the p99. Shards' replies weren't timed one by one this time, so the table has no "half, 90%, last".

| ms | 0.3.1, words, 2,000 | words, 2,000 | words, 3,000 | vector, 1,500 | both, 750 |
| --- | --: | --: | --: | --: | --: |
| **typical search** | 54 | 30 | 64 | 24 | 28 |
| the index's rounds; text; the trail; outside the handler | 27; 14; 2; 9 | 17; 2; 5; 5 | 34; 4; 11; 10 | 12; 1; 5; 5 | 17; 1; 4; 4 |
| **mean of the slowest 1%** | 262 | 124 | 1,571 | 63 | 98 |
| admission; the index's rounds; the recheck | 0; 106; 6 | 0; 41; 3 | 570; 178; 647 | 0; 33; 9 | 0; 74; 3 |
| serial rounds: median; p99 | | 2; 4 | | | |
| **gateways, %:** computing; sending; disk; other tenants; idle | 30; 37; 1; 3; 28 | 31; 37; 1; 1; 30 | 38; 38; 1; 6; 17 | 24; 33; 1; 0; 42 | 23; 29; 1; 1; 46 |
| **index machines, %:** the same | 28; 17; 2; 5; 47 | 27; 12; 0; 0; 60 | 37; 14; 0; 0; 48 | 37; 13; 0; 0; 50 | 26; 10; 0; 1; 63 |

**The burst is mended,** by [counting connections](burst-of-connections.md), though only one run of three met both shares. The capacities were 2,827, 2,590 and 2,517.

**The upgrade refused 16% of 2,000 searches a second,** over seven minutes, with the Go client. I restarted a zone's twenty index nodes at once, and not one node at a time as the manual says, which would have taken about 45 minutes.
My wrong guess was that this is the same for each shard. But on these hosts 2,000 is about three quarters of the capacity, so a third can't be spared. Refusals also went on between the zones, and during `finalize`.
The permission store's machines were then 75 to 82% busy, its writes fell behind, and **a revocation's p99 was 21 s.** In a second run, at 1,500 during the gateways' reloads, it was 29 s, and 3% of searches failed.
No answer was wrong. A profile of the store was flat, with 45% of a core in applying writes. Why the backlog lasted is not known. New postings took about 15 minutes more.

**What stands in the way,** in order:

1. **Gateways.** They are 70% busy at 2,000 by words, over half of it sending. Without a zone, the other four had 6 to 10% idle. [The churn](what-is-left-of-the-churn.md) has little more to give.
2. **A full gateway's recheck.** In the last run at 2,000 by words, the slowest 1% spent 942 of their 1,336 ms in it, while the busiest gateway had 7% idle. It usually takes 3. What it waits for wasn't found. 0.3.1 showed nothing like it at that rate.
3. **One full shard.** At 3,000 by vector and 1,500 by both, index machines were 33 and 44% idle in the mean, but all three replicas of one shard had none, and it wasn't the same shard twice. Other tenants took only a tenth of those. Merges on all three at once are a suspect, unproven.
4. **The scan.** By vector it is half of an index node's CPU, with AVX2.
5. **The permission store has too little slack** at this churn, as the upgrade showed.
