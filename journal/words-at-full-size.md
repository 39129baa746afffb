# Searches by words at full size: a miss

**Problem.** The must is 3,000 typed searches a second inside 80 ms, on 150M chunks of 1 KB. The release had 152 ms at 100 a second, and about 140 ms of CPU a search.
After `postings-without-decoding.md` and `samples-from-one-shard.md`, one shard's benchmark gave 0.7 to 1.4 ms a call, and I took the work to the reference cluster, as 20 × 3.
The hosts were shared virtual Zen 5 machines, on which a search that does no work had a p99 of 29 ms. No run had a wrong answer.

| gateways | a second | run | p99, ms: contractor; staff; manager; auditor |
| --- | --: | --- | --- |
| 3 | 600 | an earlier build | staff 95; auditor 141 |
| 3 | 1,000 | | marginal, and then a collapse, with the gateways 73 to 92% busy |
| 6 | 1,000 | 125 s | 75; 58; 78; 133 |
| 6 | 1,000 | 15 s | 82; 70; 88; 99 |
| 6 | 1,200 | | staff 142; auditor 644 |
| 6 | 2,000 | | a collapse: 36 answers a second |

In the long run, the p99 by kind of query was 58 for a few words, 81 for a question, 50 for a claim number, 59 for a name, 79 for a phrase and 115 for a phrase of common words.

## What stands in the way

A search costs 52 to 56 ms of CPU at 1,000 to 1,200 a second, the churn included, and 41 to 43 of that is the index's. A shard's call is about 1.2 ms, and there are 21.
At 3,000 a second the index would need 2.1 cores on each node of 2, before any slack for a p99. The gateways' twelve cores run out first, near 1,000.

That is not the hardware's limit. A member of staff's postings are worth about 150 µs a shard, and take 400 to 550 on a quiet core. The rest is fixed cost, paid twenty times:
turning a million folders into runs, messages, and text from the disk. Fewer shards would pay it less often, but 600 bytes a row doesn't let them fit in 8 GiB.
So the next gains are, in order: smaller postings, or larger nodes, for fewer shards; a cheaper recheck of samples at the gateway; and a plan of a user's rows that is kept between searches.
By arithmetic, index nodes of 4 cores and about twelve gateways would carry 3,000 a second. I didn't run that, and the auditors' p99 would still miss.

## What full size showed, and one shard had not

| found | change | its own gain |
| --- | --- | --- |
| The kernel dropped postings from the page cache for text that is read once, so rare terms waited for the disk | While searches by words arrive, a sweep touches the postings' pages (38288b9) | Major faults on a node fell from 261 a second to 3, for 4.4% of a core |
| Reading cold text cost more CPU than scoring | `ReadCold` | 20 µs a read became 11 to 14 |
| The shards were not asked until the sample had been rechecked | They are asked at once, and again if the recheck changes the weights | Not timed apart |
| The Go client closed a connection whenever its caller gave up, so overload fed itself with TLS handshakes | Such a read now keeps its connection | Handshakes left the gateways' profile. The collapse at 2,000 remained |

## What gained nothing

At 1,000 a second on six gateways I tried, one at a time: hedging after 4 ms, a gap of 1 ms between writes to a shard, one passage or none with each reply, and fewer candidates
from each shard. Staff's p99 stayed between 61 and 65 ms. The shorter gap took the median from 25.9 to 21.5, at the cost of packets. None was kept.

## Wrong guesses

- I expected the index to be the first limit, and spent most of the time there. On the reference shape it was the gateways.
- I expected overload to shed and recover. Instead a queue formed in the client, where admission can't see it. It is now cut at a second, which has not been run at full size.
- Loading was meant to take 15 minutes. It took 17 until saved and about 21.5 until merged, bound by the gateways' compression at 150,000 chunks a second.

## A second attempt

I took the three gains above in turn, and none was what I had hoped.

| expected | got | where |
| --- | --- | --- |
| A plan kept between searches, and a tuned shard, would halve a call | A fifth. The rest is cold cache lines, and the larger designs could gain 29% at most | `words-and-memory.md` |
| A cheaper recheck of samples would cut the gateway's cost fourfold | 4%. Words are a fifth of it, and the rest comes with any search of twenty shards | `a-gateways-cost-of-words.md` |
| Smaller postings would allow fewer shards | Not built. The disk allows no fewer than fifteen, which saves a quarter of the fixed cost only | |

The tail gained far more from two faults that only full size showed (`postings-in-memory.md`). `docs/performance.md` has the figures.

**The roofline of the reference cluster.** A node's CPU was 0.3 cores plus 1.15 ms a call, and the software network left it 1.5 of its two cores. That is about 1,000 calls a second on a good host, and 700 on a
slow one, and a search waits for the slowest shard. Three copies and 22 calls a search make 1,900 to 2,700 searches a second with no slack at all; it held 1,500, and 1,000 with a p99 near 80 ms.
With every cache line that staff's searches need at the machine's best rate, a call would still take about 0.6 ms, so 3,000 a second would be at the edge, with auditors outside it. A gateway took 5 ms a search
and its machine as much again, so three of them carry about 1,200.

**The smallest machines that we saw meet it** have twice the cores and memory for the index, and twelve gateways, in three runs of three. Eight or nine gateways would probably do.

**Hybrid search misses it everywhere.** Mending its recall made a call 1.25 to 1.5 times dearer (`hybrid-recall.md`), and it is now 2.3 times a search by words. At 1,500 a second on the larger machines the index was under half busy,
yet some seconds had a p99 of 2 s. I didn't find out why. It plans each segment three times, which is where I would start on its cost.
