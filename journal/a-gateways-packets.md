# A gateway's packets, on machines of their own: a miss

**Problem.** [At full size](where-the-time-goes.md) a gateway was 75% busy, half of it in the kernel and the tunnel. I set out to halve its CPU by sending fewer packets.
**That guess was wrong.** Wider gaps between sends took a fifth of the packets, and only 5% of the machine's CPU. At full size they made searches slower, so they are [left as a patch](a-gateways-packets.crowd.patch).

## The questions

On one machine a packet costs a few µs, and at full size about 0.1 ms. So only separate machines can say:

1. Which messages make a gateway's packets, and what does it gain when each kind is halved? What does that add to a search's wait?
2. Do bytes count, or only packets?
3. Do spare threads help or hurt?

The smallest cluster that answers them has two gateways of 4 cores, ten store replicas and twenty index machines of 1 core, and a driver.

## Method

1.5M typed chunks in 20 × 3 shards, three nodes to an index machine. One gateway got all the load, which was the reference's for one of six: 500 searches a second, or more, and a sixth of the churn.
Stores asked for the reference's pace of 12 ms, and `leastInSlice` was 128. The gateway's host was a Zen 3, slower than the reference's, and other tenants took 0 to 27% of it. A handshake took 2.5 to 3 ms.
[A second patch](a-gateways-packets.patch), on top of that, counts frames, writes and bare acknowledgments by method, and changes variant every 4 s, so variants took turns. The first second of each turn is left out.
A time is the median over a variant's seconds, of each second's p50 or p99. **Those follow the host's noise, by up to a fifth, and whole runs' p99s were 170 to 220 ms.** Counts hold to 3%.

My first run loaded both gateways. That saturated the index machines, and showed nothing.

## What a packet costs

An echo program on the gateway's machine wrote to twenty machines at each tick. CPU is all the machine's, in % of a core, less the 29 of the idle cluster. Two runs of 3 s.

| tick | request; reply | CPU |
| --- | --- | --- |
| 4 ms | 100 bytes; 100 | 93, 94 |
| 8 ms | the same | 52, 46 |
| 8 ms | 7 KB; 7 KB | 53, 52 |
| 8 ms | 7 KB; 21 KB, as a gateway's are | 64, 60 |

So an exchange costs 0.19 ms, and a KB 2 µs. **But on a busy gateway one more exchange costs only 0.07 ms.** The tunnel's processes took 1.2 cores for 10,000 packets a second each way, and 1.1 for 7,500.
Most of their cost is probably waking up, which a steady stream has paid already. I had taken the mean for the slope.

## Every message

A second, at 500 searches, before these changes and with the trail's new copy. *Least* is arithmetic, for sends 8 ms apart.

| | writes | reads that got bytes | bare acknowledgments: in; out | least writes | with the patch |
| --- | --: | --: | --- | --: | --: |
| searches' 13,000 calls (18 MB out, 53 in), and 430 fetches | 4,810 | 4,380 | 420; 1,150 | 2,500 | 2,550 to 3,400 |
| polls, with 600 checks of request ids | 830 | 950 | 35; 325 | 500 | the same |
| the trail's copy | 420 | 270 | 105; 125 | 125 | |
| pings | 300 | 400 | 70; 170 | 160 | |
| staging and confirming 33 documents | 210 | 210 | 0; 185 | 130 | |
| commands; reading records | 130; 65 | 100; 60 | 40; 60 | 85; 35 | |
| cancels and heartbeats | 100 | 80 | 35; 40 | 10 | |
| all packets of the machine, with the clients' | 10,800 out | 10,100 in | | about 4,500 | 8,100 to 9,400 out |

Fences' polls are about a tenth of the packets. They already go to the quickest majority, bring the feed's changes and carry the writes' questions.

## What each change gains

CPU is in % of a core: all processes of the gateway's machine, and the mean index machine's time that was not idle.

| at 650 a second, 18 s each; each row adds to the last | writes to the index | packets out | gateway | index | p50; p99 |
| --- | --: | --: | --: | --: | --- |
| before: sends 4 ms apart | 4,700 | 11,900 | 327 | 51 | 67; 186 |
| **up to 8 ms apart in a crowd** | 3,970 | 11,100 | 322 | 48 | 74; 174 |
| **pilots, top-ups and fetches wait too, once 160 calls are under way** | 3,030 | 9,900 | 314 | 47 | 59; 162 |
| 32 calls to a write, replies held for 4 ms, warm replicas preferred more | 2,660 | 9,200 | 320 | 45 | 55; 135 |

| at 600 a second, 27 s each | | | | | |
| --- | --: | --: | --: | --: | --- |
| before | 4,590 | 11,400 | 318 | 49 | 66; 174 |
| **the two in bold, and 24 calls to a write: chosen at first** | 2,580 | 9,000 | 302 | 46 | 68; 171 |
| chosen, and replies held for 4 ms, not 2 | 2,560 | 8,900 | 310 | 46 | 65; 157 |
| chosen, and a warm replica counts as taking 40% of its time, busy or not | 2,570 | 8,900 | 307 | 44 | 60; 149 |
| chosen, and a search's third round cuts the gap to a quarter | 3,480 | 10,000 | 306 | 48 | 66; 150 |

At 500 a second, the wider gap alone took the times from 79; 178 to 63; 161, from 52; 130 to 43; 108, and from 40; 95 to 42; 120, in three runs. So **the gain in time is within the noise,** and only the counts and the CPU are sure.
With under 80 calls under way nothing has changed. The last three rows may be better. I left them out because their gain is unproven, and the second would keep gateways on slow replicas longer.

Reading and writing a socket no longer allocates, and a frame's memory isn't cleared before it is filled. That is 60 of a search's 1,700 allocations, and too little for the profile to show.

## At full size, the old gap won

I had chosen the wider gap on the figures above, where the gateway was nearly saturated. On the reference cluster at 3,000 a second, all gateways then changed variant together every 4 s. Two runs of 64 s, on noisy hosts.

| p50; p99 | first run | second |
| --- | --- | --- |
| up to 8 ms, and pilots wait too; no early surveys then | 46.7; 206 | 40.0; 110 |
| up to 8 ms | 47.6; 197 | 38.3; 121 |
| **4 ms, as before: kept** | 42.2; 125 | 36.1; 112 |
| 2 ms | 42.1; 305 | 40.6; 182 |

The first run's quiet seconds fell on the last two rows. Still, 4 ms had the best median or near it both times, and is simpler. The wait also feeds itself, since it raises the count of calls under way that sets it.
Of the changes to sending, only 24 calls to a write stays, which all four variants had. The patch may pay where gateways are saturated.

## What gained nothing

| at 500 a second | result |
| --- | --- |
| No spare threads | Far worse: 195 ms at the median against 79, with refusals. **So they help.** Two, six and twelve spares were alike: 53, 51 and 49 |
| Sends 12 ms apart, on the fences' beat, with all else | 8% fewer packets and 2% less CPU, for 8 ms more |
| Fences late after 6 ms more, not 1, and no sooner for an idle query | 100 fewer writes and 1% of the CPU. A paused replica would cost 5 ms more |
| A write's polls wait for the next round | 40 fewer writes, for up to 11 ms of a revocation |
| `mostPerWinner` 4 | 10% fewer bytes and 19% more fetches, in the saturated run |
| The kernel's time slices: 0.4 ms; 20 ms; `SCHED_IDLE`, so that the tunnel goes first | Medians of 55, 60 and 59 ms, against 41 |
| Four shared readers of text, so that their caches of stems stay warm | Looking up stems was 4.2% of the profile, and then 3.2 and 4.1 |
| Not stemming words whose ending no suffix has | A typo's neighbours took 245 µs for 305, which is 0.6% of the process |

## What stands in the way

**A gateway's time follows its idle CPU, and no one thing uses much.** In one run, seconds with over 1.1 cores idle had a median near 35 ms, and those with under 0.7 had 53 to 175.
A trace had seven goroutines on threads at a time, on average, while the process got 1.9 cores. Samples showed its threads piled on two or three cores. So bursts fill the machine well before its mean does.

| of 3.0 cores at 500 a second, roughly, from a profile | |
| --- | --: |
| the tunnel | 1.1 |
| calls: queueing, TLS, system calls, reading replies | 0.4 |
| HTTP, the interceptors, parsing and the response | 0.3 |
| scoring the winners again and finding their matches; opening their text | 0.17; 0.04 |
| the trail, and its index | 0.14 |
| puts and permission writes | 0.15 |
| rechecks and hints | 0.14 |
| surveys for typos | 0.10 |
| the scheduler, the collector and the rest | 0.45 |

Allocating is 0.2 of those, for 380 KB a search. Replies are 30% of that. I didn't reuse their buffers: candidates point into them, and one mistake would show a user another's text.

Even at the least packets, the slope above leaves 2.5 cores. So 6,000 a second needs more gateways, or less work in every one of these rows.
The p99 was 2.4 times the median in quiet seconds, which is about where the searches with a typo or a stranger's word lie. [Earlier surveys](surveys-on-suspicion.md) spare most of those a round.
