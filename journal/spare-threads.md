# A gateway ran out of processors, not of cores

## The problem

[At full size](where-the-time-goes.md) a gateway's machine was 23% idle at 2,000 searches a second, and yet 40 goroutines waited to run. At 3,000 it refused searches, and was still 21% idle.
I read its execution trace of 2 s by goroutine state (`go tool trace -d=parsed`). Go has four *processors* there, and a goroutine runs only on one of those.

| what held the four | |
| --- | --: |
| goroutines that Go took to be running | 3.0 |
| system calls: 390 syncs a second, of 1.7 to 2.8 ms | 0.9 |
| the CPU that the process got, by a profile of the same run | 1.6 |

So they were all taken, by threads that mostly had no core or needed none. A thread keeps its processor while the tunnel, an interrupt or another tenant has its core, and during a sync: Go took it back in only one sync of six.
With none free, nobody sleeps in `epoll`, and the network is polled only when a run queue is empty, or every 10 ms. Replies and timers then arrive in bursts.

| who was woken | a second | then waited to run, ms |
| --- | --: | --: |
| a connection's reader | 3,740 | 4.6 |
| a search, by its shards' answers | 2,790 | 2.5 |
| timers' goroutines, and others that the runtime starts | 1,630 | 2.0 |
| a response, by its entry's sync or copy | 840 | 4.2 |
| a client's connection | 450 | 4.6 |

A round needs a timer, a reader and the search, which is 9 ms of waiting. The trail's two syncs were already side by side, but its path has seven such hand-overs. It made only 50 calls a second to each keeper.

## Spare threads (ff72d712)

A gateway now has six processors more than cores, and a store's replica three. The kernel then chooses who runs, as it does [on an index node](index-threads.md). Bounds on work still follow the cores (`admission.Threads`).

**Method.** My machine was at a load of 120 to 190 on 32 cores, and runs in turn differed twentyfold. So three gateways of one cluster ran *at the same time* on the same four cores, with one variant each, and changed places between runs.
They had 50 typed searches and 70 writes a second each, for 20 s, and used 0.4 of a core. So here it is two processors that are too few, as four are at full size. Means in ms, from each gateway's metrics:

| processors | a search | its trail | a permission write | CPU, cores | sleeps a second |
| --- | --- | --- | --- | --- | --- |
| 2 | 151, 314, 1,405 | 43, 73, 260 | 140, 196, 948 | 0.40, 0.39, 0.30 (it fell behind) | 2,260, 1,990, 1,360 |
| 4 | 98, 158, 325 | 26, 38, 56 | 97, 121, 225 | 0.43, 0.42, 0.42 | 3,240, 3,160, 2,480 |
| 4 and 6 spare | 97, 151, 244 | 28, 38, 45 | 88, 111, 165 | 0.45, 0.46, 0.44 | 3,410, 3,220, 2,830 |

Too few processors double every step. Spare ones that aren't needed cost 5 to 9% of the gateway's CPU, and 6 to 11% more segments, since less is batched by being late.
Some of the gain here is only that more threads get more of a crowded core, which won't help against a host's other tenants. In one earlier run, with its cores saturated, a gateway with eight processors did far worse than with two,
and its rechecks took 795 ms. The neighbours' load had changed too, but a reader that loses its core while it holds the mirror's lock would do that. **Neither the gain at full size nor the stores' spares have been timed.**

Not taken: giving the processor up before each sync needs the runtime's private `entersyscallblock`, and would free 0.9 of the 2.3 that were wasted.

## Smaller changes

| change | its own gain |
| --- | --- |
| A response sleeps until its own entry is copied, and not for the local sync and each earlier copy | 171 wake-ups a second became 73, at 55 searches. No time or CPU that I could measure |
| A read of a store sets a timer, and starts no goroutine, for its limit | The trace showed two hand-overs for each read, 1.6% of all. Not timed |
| Garbage follows the threads, and may equal the live heap up to twice that | The first took collections in 19 s from 5 or 6 to 1 or 2. The second needs a large mirror, and is arithmetic. At full size they were marking 4% of the time, which is inside the p99. With 640 MiB in place of 220 that should be about 1%, for 420 MiB more memory |

## A wider gap in a crowd, left as [a patch](spare-threads.patch)

[A later entry](a-gateways-packets.md) times the spare threads and a wider gap on separate machines. The threads help, and the gap lost.

Calls by words leave every 4 ms on twenty shards, which is up to 5,000 writes a second. Late timers used to stretch that, and now won't. The patch widens the gap to 6 ms once 300 calls are under way.
By arithmetic that saves a third of those writes, 8% of the machine, for 1 ms in each round. Here it showed nothing: three gateways side by side had too few calls under way (7,240 segments a second without it, and 7,220 and 7,340 with it),
and one at 250 searches a second was so starved that its timers were late anyway (50, 38 and 54 segments a search without it, and 39, 40 and 37 with it, in runs that the neighbours slowed more). Try it at full size, on half of the gateways, if their cores run out.

## What gained nothing

- **`fdatasync` for the witnesses' files.** I expected `fsync` to pay for the file's time. Of 300 of each in turn, the medians were 1.5 and 1.3 ms, and the CPU 0.24 and 0.26.
- **Ending all peers' timer steps together.** Timers' goroutines went from 613 a second to 610, and sleeps didn't fall.
- **Sending each group of entries to one keeper, in turns** (reasoned, not built). Under load both keepers are always busy, so it saves calls only when a gateway has CPU to spare, and loses the quicker of two.
- **Keeping a copy's file open** (not built). Opening, checking and closing are 1% of a gateway, and they are how a keeper notices that its file has gone.

## What stands in the way

The rest is flat. At 2,000 a second the process spent 37% on searches, 17% in the transport, 11% on the trail and the witnesses, and 10% on puts; some of these overlap. The kernel and the tunnel took as much again as its user time, which I estimate at 0.2 ms for each exchange.
A throwaway tally of socket writes, at 30 searches and 150 writes a second on 20 shards, and starved of CPU:

| a gateway's socket writes, a second | |
| --- | --: |
| fences' polls, with writes' questions riding on them | 1,230 |
| searches, 1.9 KB a call | 680 |
| reading records | 110 |
| pings that found no search to ride on | 70 |
| commands | 65 |
| staging, confirming and fetching text | 50 |
| the trail's copies and its looks for keepers | 30 |

So the polls are a fixed 0.2 of a core, which only a slower pace would cut, at revocations' expense. Searches add up to one write for each shard in each gap. Fewer than that needs fewer machines in a round, such as a relay in each zone, at the price of a trip.
