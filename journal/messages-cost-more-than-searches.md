# Messages cost more than searches

**Problem.** The first profile of a 20-shard cluster on one machine (1M chunks, 1,000 searches a second) had the
gateway at 2.5 ms a search, a quarter of it in system calls and a fifth in the scheduler. An index node spent 69 µs
searching and about 120 µs receiving and answering.

## On one machine

Each pair is three alternating runs of `picket bench --shards 20 --gateways 3 --store-replicas 5` on a 32-core machine
that ran nothing else of ours. It turned out to be a Zen 3 with noisy neighbours.

| change | commit | load | CPU ms a search, before | after | worst p99 ms, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| Calls and fence rounds leave on 2 ms beats | 1762da7 | 3,000/s, 6M chunks | 9.86, 9.98, 9.91 | 9.91, 9.90, 9.75 | overloaded | overloaded |
| The same, with the next 20 minutes' other commits | 9c499a7 | 1,500/s, 3M | 13.0, 14.9, 14.2 | 13.5, 14.8, 14.0 | 127, 53, 63 | 79, 53, 61 |
| Fewer threads for nodes that share a host, and callers write their own frames | 773d89e, 5517f89 | 1,500/s, 2M | 11.7, 15.3, 15.4 | 14.5, 14.1, 14.4 | overloaded, 26, 28 | overloaded, 18, 19 |

Beats showed no gain in CPU there: at 500 searches a second a gateway, few share a beat, and in the first pair the index
hid everything (see `sse-in-the-scan.md`; I spent three comparisons blaming thread wake-ups for it). The last pair took
the gateways from 3.8 to 2.9 ms. Its two changes were not timed apart.

The first pair also showed a collapse: offered 3,000 a second, the cluster answered 250 in time. Gateways admitted 64
reads a core, 6,144 in all, which queued for seconds. The bound is now 512 a gateway, whatever its size.

## On separate machines, at full size

The first run met the 80 ms limit with a p99 of 57 ms, and nowhere near the aim of 15. The network between these
machines is a tunnel that runs on their own cores. On a gateway it used more CPU than Picket did.

To try settings in one run, a throwaway build switched between them by the clock, every 4 or 5 seconds. The figures are
medians of the seconds' p50 and p99, in ms. "Text" is how many of a shard's best candidates bring theirs.

| beat | round | least hedge | text | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 2 | 2 | 2 | 2 | 29.5 | 81 |
| 4 | 4 | 2 | 2 | 27.5 | 82 |
| 4 | 4 | 6 | 1 | 39.1 | 103 |
| 2 | 4 | 6 | 1 | 51.8 | 133 |
| 2 | 2 | 2 | 0 | 63.0 | 146 |
| 4 | 4 | 2 | 0 | 58.3 | 137 |
| 3 | 5 | 6 | 0 | 52.8 | 129 |
| no beats | 2 | 2 | 1 | | searches failed |

So here beats are the difference between working and not. My guess had been that fetching text afterwards would win,
since cold content cost two major faults a call. It lost badly: packets are dearer than disk reads.

| beat | round | least hedge | replies linger | text | asked of a shard | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 2 | 2 | 1 | 2 | 5 | 24.5 | 83 |
| 4 | 4 | 8 | 3 | 2, and more of the same documents | 5 | 23.4 | 74 |
| 4 | 4 | 8 | 3 | the same | 10 | 25.2 | 75 |
| 4 | 4 | 8 | 3 | 4, and more | 10 | 72.7 | 295 (one turn stalled; the other gave 75) |
| 7 | 7 | 8 | 3 | 3, and more | 10 | 27.3 | 77 |
| 2 | 4 | 8 | 3 | 3, and more | 10 | 26.4 | 70 |

**Choice** (8c1e0c8): 3, 3, 5, 2, two texts and more of the same documents, and seven asked. That is between the rows,
because on a real network a longer beat is pure delay. Top-ups fell from 4% of searches to under 1%.

The rows differ so little because none of these set the tail. One of the three gateways was on a slow host, with five
times the stolen CPU. Its searches took 28 ms against 13 and 16, and balancing by calls in flight still gave it a fifth of
them. The client now weighs each gateway by its recent latency (92dfc14). I should have read each gateway's own metrics
before turning any knob.

At 300 searches a second the cluster still burned 20 cores. Sixty index nodes were each asking two stores for news every
10 ms. That is now 40 ms (92dfc14), which is what a new version waits to be searchable.

**A beat that grows with load lost.** A throwaway build switched every 4 s between 3 ms and half of a search's recent time at
the index (3 to 12 ms), with one gateway paused for most of the run. Fixed had a p50 of 12 to 15 ms in most seconds, and growing 17 to
20. Their p99s overlapped, at 21 to 54 and 25 to 45, with one second near 86 each. The beat stays fixed.

`tail-at-full-size.md` has later settings.

**Not tried:** letting one index node relay
to others, so that a gateway sends 5 packets instead of 20.
