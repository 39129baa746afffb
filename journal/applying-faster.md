# Applying ordinary writes faster

The aim was 2,500 ordinary permission writes a second on one core, and 80% of a slow survivor's rate with two of five replicas dead. All runs were on a machine with 70 to 190 runnable threads on 32 cores.

## Where the time goes

A lone replica on one core, with 1.2M relationships, and 128 callers who each make one change and undo it:

| share | |
| --: | --- |
| 41% | The state machine: 10 for reading keys from Pebble, 5 for seeking prefixes, 5 for looking keys up in memory |
| 12% | Collecting garbage, from about 19 KB a write |
| 8% | System calls |
| 7% | Compactions |
| 5% | Polls |

The hottest lines are the first loads of maps and spans, so most of it is waiting for memory. The same writes take 70 to 115 µs in `BenchmarkOrdinaryWrites`, whose data stay in the cache, and 350 to 450 here.

## What changed

| change | why |
| --- | --- |
| A prefix that was found in use remembers one of its keys | Only empty prefixes were remembered, so each index that a store uses cost every command a seek in all levels. The key is only a hint, so nothing must forget it |
| Small commands leave what they wrote in memory | The next write often reads it |
| Slots come in blocks, and a name with no links isn't walked | 306 allocations a write became 277 |
| A store's heap may grow fourfold between collections, under the same cap of 384 MiB | Its records are dear to mark. It costs up to 256 MiB on a store whose heap is of middling size |
| A few entries' revisions are published together, as their answers were | A slow follower spent a tenth of its time sending one packet for each poll |

## Figures

| | before | after |
| --- | --- | --- |
| `BenchmarkOrdinaryWrites`, µs, run alternately | 116, 80 | 89, 67 |
| Writes a second on one core, two starts of three runs each | 2,260 to 3,110; median 2,480 | 2,140 to 2,820; median 2,680 |
| Acknowledged with a slow survivor, of what it applied alone just before | 76% | 108, 88 and 142% |
| The same, of what it applied alone just after | 127% | 93, 92 and 151% |
| A revocation's p99 there, s | 1.15 | 0.91, 0.79 and 0.74 |

**The gain on one core is within the noise,** and two of six runs were under 2,500. What each change gains by itself could not be told apart. Shares over 100% show how much the slow replica's own speed varies.

What stands in the way is misses of the cache, spread over the whole path. The largest single piece left is a person's move, which reads about ten prefixes for each folder that it leaves: 8%.
