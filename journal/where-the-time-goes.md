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
