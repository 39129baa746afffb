# Hedges were the overload

**Problem.** Uniform vectors held 2,000 searches a second of the 3,000 required, and I had blamed the scan
(`full-size.md`). With the scan a sixth cheaper, 3,000 still shed 6%. This time I read every node's CPU and queue
before touching anything. The median index node was 43% busy. Two shards were full, and one of them was getting 5,400 calls a
second for 3,000 searches.

All figures are from the full-size cluster. A throwaway build switched settings every 4 s within one run, since the hosts
drift too much to compare runs. Times are the median gateway's, in ms, without the trip to the client.

## The budget (aa53a1b)

One call in ten could be hedged, counted over all twenty shards. So a slow shard could have every call hedged, twice
over, and then stayed slow. With a budget for each shard and no other change, the next run held 3,000 at a p99 of 58.
**Halving the scan was the wrong goal**, and two of us spent an hour on it and on the gateway's CPU before a cluster could be had.
Their gains are real, and they are the margin, but this was the must.

## When to hedge (f827aa6)

Until half of a search's calls had answered, all were hedged after 10 ms. The searches that take that long everywhere are
auditors' and managers', so the dearest calls were the ones made twice. Uniform, `limit` 100:

| before half have answered | least wait after that | a gateway's hedges a second | p50 | p99 |
| --- | --- | --: | --: | --: |
| 10 | 5 | 1,220 | 19.6 | 47.5 |
| 40 | 5 | 350 | 18.2 | 38.7 |
| **40** | **10** | 130 | 18.0 | 35.6 |
| 40 | 25 | 8 | 17.2 | 35.2 |

The last row is as good, but would leave a paused replica's calls waiting. On clustered vectors I then tried to reach the
aim of 15 ms by hedging sooner: least waits of 10, 5 and 2 ms gave p99s of 15.7, 16.1 and 16.1, and 1.5 times the median in place
of twice gave 16.2, with 450 hedges a second. That tail isn't one slow replica's.

## Where to send (f827aa6)

Replicas of one shard differed in speed by up to four times, and choosing by calls in flight was nearly round-robin. The
cost is now (calls in flight + k) × the replica's recent time. Uniform, `limit` 10:

| | p50 | p99 | auditors' p50 |
| --- | --: | --: | --: |
| calls in flight alone | 12.5 | 30.5 | 24.0 |
| k = 3 | 11.4 | 24.8 | 20.4 |
| k = 8 | 11.6 | 29.3 | 20.4 |
| k = 30 | 11.2 | 23.9 | 19.6 |

The differences among the last three are noise. I took 6, since a small k backs off sooner from a replica that stalls.

## When not to (d8312e4)

The fault run then missed: 95 ms after killing the best replica of the slowest shard, and 228 with 120 searches shed when the other two had
also just restarted. They had the CPU, barely, and a tenth more calls took it. A hedge now goes only to a replica whose usual time
is under half of what has been waited. With that replica dead:

| | p50 | p99 | auditors' p99 |
| --- | --: | --: | --: |
| as before | 14.0 | 83.8 | 105 |
| **only to a quicker replica** | 11.0 | 29.4 | 43 |
| and aiming at the global bar | 10.1 | 32.2 | 44 |
| and no reserve workers | 10.7 | 28.9 | 44 |

So the aim, which costs recall, wasn't needed for this.

**Not built:** deadlines on shard calls, and cancelling a hedge's loser. With so few hedges there is little to cancel.

## On one machine

At 10M chunks none of this shows in CPU. Sixty index nodes as processes on one Zen 3, e76c281 against 275e668, cost the same in three alternating
runs (`docs/performance.md`), though the scan and the gateway had each measured cheaper alone. The shorter beat and the third passage probably spent it; I didn't time them apart.
At 150M on a Zen 4, where the scan counts for more, a search went from 8.3 ms to 7.0 and the p99 from 53 to 17, in single runs hours apart.
