# The trail in one trip

**Problem.** [At full size](where-the-time-goes.md) a search spent 11.4 ms in the trail, where 0.3.1, which [waited for no copy](trail-waits-for-its-copy.md), spent 1.9. The roofline is one trip and one sync: 3 ms on an idle cluster.
Reading the path showed three costs above that.

1. Both keepers were gateways, the busiest machines, so an entry queued twice on one.
2. A keeper had one call at a time. An entry waited for the rest of that call and then for its own: one and a half trips.
3. The response woke the flusher, which wrote the file and woke two feeders, which read it back. A reply woke the feeder, which woke the response. Each hand-over waits 2 to 5 ms on a busy gateway.

**Choice.** The *lead* keeper is a replica of the version store. The response's own goroutine sends the entry from memory, and the connection's reader wakes it, so the gateway has two hand-overs left on that path.
Up to three calls are under way. Each has all that the keeper has yet to confirm, so they may overtake each other, and 0.3.1's keepers take them unchanged.
The other keeper is still a gateway. It is brought up to date every 300 ms, and gets each entry only once a response has found the lead late. Finished segments stay there, and the lead deletes its own.

| option | verdict |
| --- | --- |
| Both keepers on the stores | The trail is 135 GB a day, and their disks aren't sized for it. It would have filled them to the last GiB |
| An index node as the lead | It is the fallback. Its calls would queue behind searches; not timed |
| The permission store | Last, since revocations wait for its syncs |
| Zeros ahead in the keeper's file, as the gateway has | 600 syncs of each in turn: 0.35 and 0.33 ms, on an ext4 without a journal. A copy's size would no longer say how much it has. Not built; measure again on a disk with a journal |
| Encoding the response while the entry travels | Encoding and sending are 0.09 ms a search. Not built |
| Lateness fixed at 8 ms | Built first. On a busy gateway the usual trip was 7, so the other gateway must have been called often, for nothing. It is now twice the other keeper's usual time, from 8 to 50 ms. That step wasn't timed |

**How many calls.** By a simulation of 500 entries a second, and lognormal trips with a mean of 6 ms. More calls beat the mean, since a later one may overtake.

| calls under way | mean wait, ms | calls a second |
| --- | --: | --: |
| 1, as before, for each of two keepers | 9.3 | 163 |
| 2 | 7.2 | 289 |
| **3** | **6.2** | **378** |
| 4 | 5.6 | 437 |
| 8 | 5.1 | 497 |
| 4, at least 0.9 ms apart, with arrivals in clumps | 6.3 | 360 |

I had expected clumps of searches to use up the three at once, and spacing to be better. It was no better.

**On separate machines,** with one gateway 75% busy at 500 searches a second, and 60 index processes. The runs didn't take turns, and the later ones have other changes to the gateway too.

| | before | after, four runs |
| --- | --- | --- |
| the trail: mean; in a typical search | 13.8; 13.1 and 12.0 | 8.5, 8.5, 9.5, 8.6; 7.5 to 9.3 |
| the client's own trip, in a typical search | 8.0, 9.3 | 5.8 to 7.2 |
| a revocation's median | 43, 44 | 34 to 40 |
| calls to keepers a second | 210 to 280 | 400 to 420 |
| the version store's CPU a search | 1.3 | 1.6 to 1.7 |

**On one machine,** in three zones 2 ms apart, at 300 a second, with a zone silent for 5 of the 16 s. The two builds differ only in this change, and took turns. The machine's load was 60 to 100 on 32 cores.

| ms | before | after |
| --- | --- | --- |
| the trail: mean | 6.4, 9.5, 10.7 | 3.7, 10.4, 4.7 |
| the index's rounds, which show the noise | 5.3, 8.9, 10.1 | 6.3, 16.8, 8.0 |
| the trail in the slowest 1% | 38, 35, 28 | 15, 34, 25 |
| CPU a search: gateways | 4.28, 4.30, 4.41 | 3.69, 3.93, 3.62 |
| the version store | 0.62, 0.63, 0.69 | 1.10, 1.11, 1.10 |

**At full size,** on another draw of machines and with other changes, a typical search's trail took 5.6 ms at 2,000 a second, and 7.7 at 3,000 on five gateways. The client's own trip took 4.0 and 5.4. `GetDocument`'s median was 11.6.

So the CPU has moved, and hardly fallen. The three causes were changed together, and only the second has a figure of its own, from the simulation.

**What stands in the way.** The aim of 4 ms is missed on a busy gateway. There the trail now takes the client's own trip and 1 to 2 ms, so it falls only as the gateway's queues do.

Half of a keeper's 0.25 ms a call goes on opening, checking and closing the file, which is 0.1 ms a search. I left it, since that is how it notices a lost file.

**`GetDocument`** has three waits in series: the client's trip, the fence, and the trail. With timers put in, on six starved gateways in three zones, the fence was half of the median, and the fetch behind it added 0.1 ms.
Its medians on that machine were noise: 14 and 21 ms before, and 15 and 117 after, while the load rose to 350.

## What the stores were left with

The lead deleted a segment only if both keepers finished it. Each change of keeper, and each start of a gateway, left one on a store's replica, and tidying then made it whole: up to 32 MB, until it aged out.
On a starved machine, one gateway's three chains left seven files on five of six replicas. Keepers that time out once in each segment would have put the whole trail there.
Tidying now deletes a store's copy of a finished segment, once the gateway and a node as far away have all that it had.

## The trail's index

Indexing a finished segment decoded every entry, which was 17% of a gateway's allocations. It now reads only the names. For twenty results that takes 2.6 to 3.1 µs and no allocation, against 6.0 to 6.5 and 90.

That change was suspected when a gateway's heap stood at 39 MB after half a million revocations. So was the index of the history, which holds 6 to 11 MB, where 0.3.1's held 5. Profiles 3 s apart showed 15, 69, 92 and 15 MB instead.
Every minute, reading the review queue kept and sorted the key of every pin. It now keeps only those with a guess. It still reads them all.
