# Words, end to end on one machine

A shard's call became about four times cheaper. The question was how much of that a whole cluster keeps, and whether that predicts the must at full size.
No run had a wrong answer.

## Against 0.2.0

Three runs of each, in turn, on 32 virtual EPYC cores that the driver shares. Index nodes then asked for changes every 225 ms. The host was overbooked in the runs marked †, whose cores waited for it for 300 s or more.

```sh
picket bench --workload typed --shards 4 --gateways 2 --chunks 6000000 --seed 77 --rate 2000 --warmup 35s --duration 20s
picket bench --workload typed --shards 4 --gateways 2 --chunks 1000000 --seed 78 --rate 1000,2000,3000,4000 --warmup 4s --duration 7s
```

| | 0.2.0 | now |
| --- | --- | --- |
| 6M chunks: CPU for one search, all nodes, ms | 10.1, 10.0†, 9.4 | 8.2†, overloaded†, 8.1 |
| the index's part | 5.1, 5.0†, 4.5 | 3.4†, overloaded†, 3.3 |
| p99 | 59, 49†, 34 | **115**†, **42% refused**†, 36 |
| 1M chunks: the highest rate inside 80 ms | none†, 1,000†, 3,000 | 2,000†, 4,000, 4,000 |

## It doesn't predict the must yet

With 1.5M rows a shard, the index's CPU fell by a third, and the whole search's by a sixth. The gateways' 3.1 ms didn't move, and the stores' 1.9 became 1.7.
The design's rule of thumb is 16 r + 16 ms at full size, where r is a call's cost over that of a call with only the checksums gone. Here r is about 300 ÷ 674, which gives 23 ms,
or 22 with what [churn](cost-of-churn.md) now saves. The must is 20. So what is left is outside the engine: gateways, messages and upkeep.

## What got worse, or is unexplained

- **At 2,000 a second the median is about 5 ms later** (17 to 18 ms for staff, against 13), at 1M chunks on a quiet host. At 1,000 it is no later, and it then stays at 18 up to 4,000.
  That is the shape of waiting for a beat, not of a queue. The pilot's round, timer slack and fetching text later are the suspects. I haven't separated them.
- **One run refused 42% of its searches, and stayed so.** Its host was overbooked, so a search took about 45 ms whatever the load. The refusals were the client's own.
  Its regulator (`base/admission/overload.go`) cuts the reads under way until they take 25 ms, and gives up only if the rate falls faster than the square root of the cut.
  I think that it cut for a delay that wasn't a queue. That code hasn't changed, and [overload](typed-searches-by-interface.md) points at it too. It matters at full size, where a search that does no work has a p99 of 23 ms.

I also meant to time searches by vector in the second set of runs, and allowed them too little time. None finished, for either release.
