# Hundreds of nodes, and large ones

## Starting together

**Problem.** 240 index nodes and 24 gateways had never become healthy on six cores. I expected a storm of handshakes. But on 32 cores the old code started 330 nodes in
under 9 s. Idle, they took ten cores, which is probably why six were not enough. I didn't run six again.

`BenchmarkManyNodes`, three runs each in turn, on 32 quiet cores. The later build also has other changes to the cost of messages.

| | 5574b8c9 | after |
| --- | --- | --- |
| healthy after | 8.8, 5.8, 5.3 s | 4.7, 4.4, 5.0 s |
| an idle index node; its descriptors | 1.8 to 1.9% of a core; 140 | 1.4%; 103 |
| an idle gateway; its descriptors | 11 to 12%; 1,300 | 8%; 800 |
| an idle store replica | 25 to 27% | 24 to 25% |

On a machine that others kept busy, one run each took 22 s with 47,000 dials, and then 8 s with 30,000. The changes were not timed apart:

- An index node gossips with four gateways, and not all.
- A gateway looks for copies of its trail on index nodes over the connections that it gossips on, and less often in a large cluster.
- The pause between dials is a tenth of the outage so far, up to 500 ms, and random. Doubling would have made a short restart wait as long.
- A handshake that has timed out twice gets longer, up to 12 s. No run here needed that.

**An idle node is not free.** It polls both stores' replicas 24 times a second as a witness, which is half of an idle store's work, and answers 19 probes. Hearings rest on
that pace, and the polls stop under writes, so I left them. Closing idle connections would gain nothing: by arithmetic, a handshake costs as much as a minute of heartbeats.

## A call's cost against rows

`BenchmarkTyped`, mean µs of three passes, on four busy cores:

| rows | 3.75M | 15M | the power | 75M, by that power |
| --- | --- | --- | --: | --: |
| by words, with a floor | 165 to 176 | 385 to 465 | 0.67 | 1,300 |
| its samples | 167 to 206 | 255 to 322 | 0.35 | 500 |
| by vector | 269 to 292 | 632 to 684 | 0.63 | 1,800 |

With the other shard loading beside it, the smaller took 280 to 290, 270 to 300 and 480 to 550. I took its quieter run, which gives the steeper curve. 15M rows were the most that the disk allowed.

## Splitting a search by words

Wide searches by vector were already shared among copies or cores. One by words of over 8M rows is now cut into shares for idle cores. Auditors' searches that were split, at 15M rows with three
other cores, each timed both ways in turn:

| rows in a share | mean, ms | the longest |
| --- | --- | --- |
| not split | 1.5 to 1.8 | 59 to 71 |
| **4M** | 1.2, 1.2, 1.3 | 27, 30, 42 |
| 2M | 1.0, 1.2 | 28, 29 |
| 1M | 1.3, 1.4 | 33, 33 |

That is less than four cores promise, since each share begins with a lower bar, and the cores were not really idle. 4M leaves the reference cluster's shards as they were.
Hybrid searches and those with operators are not split.
