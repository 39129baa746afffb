# The figures of 0.1.2

These were the manual's until [the new engines ran at full size](new-engines-at-full-size.md). Latency is the p99 of the worst-served kind of user, in ms.

## Full size, on separate machines

**These figures are of 0.1.2, unless they say otherwise.** Both engines have changed since, and have not run at this size.

150M chunks on 60 index machines and ten store replicas of 2 cores and 8 GiB, with gateways of 4. The machines were virtual AMD EPYCs, and
**other tenants moved the p99 twofold**, so lean on CPU and packets. Each figure is one run of 15 to 125 s. The must is 80 ms, and **bold** misses a must.

```sh
picket bench --dir DIR --chunks 150000000 [--workload typed] --load-only
picket bench --dir DIR --chunks 150000000 [--workload typed] --skip-load --rate 3000 --duration 25s [--op floor]
```

### By words

The typed workload has chunks of 1 KB, on 20 shards × 3. **The must of 3,000 a second is missed on the reference cluster,** even with six gateways for its three.
It is met by index machines of 4 cores and 16 GiB, with twelve gateways. Nothing between the two was tried. The figures of 0.1.1 are from other machines.

| p99: staff; the worst kind | 0.1.1 | 2 cores, six gateways | 4 cores, twelve gateways |
| --- | --- | --- | --- |
| at 1,000 a second | overloaded; 152 at 100 a second | 54; **87**, 58; **82**, 58; **85** | the worst 50 |
| at 1,500 | | 67; **119** | |
| at 3,000 | | **half are refused**; 1,452 a second are answered inside 80 ms | 48; 72, 45; 65, 46; 66 |
| CPU for one search, all nodes and the churn | about 140 | 50 at 1,000, and 42 at 1,500; the aim is 13 | 35 |
| with an index node paused for 20 s of 25 | | | 47; **81** |
| beside `--paste anyone,one-user` | 1.5 s, or refused | 46; 64, at 600 a second | 47; 77 |
| with a vector too | | **92; 316**, at 600 a second | **316; 1,004**, at 1,500 a second |
| by vector alone, at 3,000 | | 69; 73 | |
| loading until merged, minutes; the aim is 15 | 31, with three gateways | 11.7 | 12.0 |

A search by words makes 22 calls to shards, of about 1.2 ms of CPU each, and most of that is waiting for memory. [The journal](words-at-full-size.md) has what stands in the way.
The costliest queries that we know of took an auditor 858 ms at most, in full, at an earlier commit; the must is 1 s. For a minute after a restart of every node, the p99 can be seconds.

### By vector

**This table overstates the present speed on clustered vectors.** It was measured with an engine that skipped more rows, and missed rare topics.
Expect figures nearer to those of uniform vectors. [The journal](recall-for-every-question.md) compares the two engines on one machine.

Clustered vectors and chunks of 100 bytes, on 6 × 10 with three gateways, at 3,000 a second. 0.1.1 ran on other machines, which were noisier, as the handshakes show.
So its latencies overstate the gain. The rows marked † are of 7c4eda3, on those machines.

| | aim | 0.1.1 | 0.1.2 |
| --- | --- | --- | --- |
| p99 at peak | half | **89, 85**, 55 | 32, 30, 30 |
| a bare TCP handshake's p99 in those runs | | 28, 18, 20 | 7, 5, 6 |
| the floor: a search that does no work | | 45 | 23 |
| recall@10 of the worst-served kind † | 0.95 | | 0.983 |
| with `limit` 100 | 1.5× healthy | **18% refused** | 78 |
| over a minute in which a gateway is paused for 20 s; its worst second † | 1.25× healthy | | 56; 103, and none refused |
| with the group of 30,000 removed † | 1.25× healthy | | 29 |
| at 6,000 a second † | | | 43 |
| offered 9,000 a second: answered; inside 80 ms | | | 7,865; 6,449 |
| a gateway machine's TCP segments a search; the must is half | a third | 85, 91, 97 | **47, 47, 47** |
| the busiest store machine's, in thousands a second; the must is half | a third | 33, 34, 39 | 13, 14, 15 |
| CPU for one search, all nodes and the churn | 5.5 | 10.7, 10.5, 10.2 | 9.4, 9.9, 9.3 |
| a revocation's acknowledgment, p99 | | 93, 108, 128 | 35, 37, 38 |
| a new version searchable, p99 | 1,000 | 160, 195, 173 | 124, 138, 118 |
| loading until saved; until merged, s | | 412; not timed | 316; 710 |
| a restarted gateway serving, s; the must is 15 † | 5 | 14 | 9, 11, **21** |
| **uniform vectors:** p99 of staff; of auditors | half | **100 to 525** for the worst | 62; **109**, 56; **99**, 54; **103** |
| their CPU for one search; the worst recall@10, of 20 answers for each kind | 12; 0.95 | 22 | 17.0, 17.2, 17.1; 0.98 |

Of the 9.4 ms, the index has 6.4, the stores 1.6 and the gateways 1.4. The floor alone costs 5.4. A shard of 25M chunks doesn't fit its page cache, so most text is read from the disk.
With twelve gateways and searches by words, the busiest store's machine counted 19 to 20 thousand segments a second.

Not run at full size: 0.1.0 beside the present code, 768 dimensions, a noisy neighbour, and capacity from 30 to 120 index machines. The plot is of 0.1.0 and 0.1.1, on other machines.

![p99 against load](latency.svg)

## On one machine

| | aim | measured |
| --- | --- | --- |
| `picket bench --chunks 15000000 --shards 6 --replicas 1`, CPU against 0.1.0 | 0.6× | 1.15× with that earlier engine, and now 1.18 times that |
| the whole corpus on 32 cores | 80 ms | not run; 0.1.0 had 17 on a Zen 4, and overloaded a Zen 3 |
| the same, CPU for one search at 3,000 a second, ms | | 5.0, 5.2, 5.3 |
| one shard against FAISS, at [64](../docs/reference/vector-search.md#measurements) and [768](../docs/reference/long-vectors.md#speed-and-recall) dimensions | 2× | met for some users and vectors; see those pages |
| keywords against Bleve or FTS5 | 2× ✓ | [5× or more](../docs/reference/peers.md#keywords-against-sqlite-and-bleve) |
| against PostgreSQL with pgvector | 50× | [50×](../docs/reference/peers.md), not timed again |

### Claims, and a noisy neighbour

`picket bench --workload claims --chunks 10000000 --claims 1000000 --shards 4` at commit afa9072, on 32 virtual EPYC cores that
the driver shares. Each run is 30 s at 3,000 a second, on a new cluster. The must is 80 ms, and the aim beside a neighbour is twice
the usual p99. Bold misses either.

| added flags | worst kind's p99, ms | searches failed | a new version searchable, p99, s |
| --- | --- | --- | --- |
| none | 23 | 0 | 0.13 |
| `--neighbour all`, three runs | **61, 52, 68** | 0 | 0.13, 0.14, 0.12 |
| `--by text --range received=2020-03-01..2020-04-30` | **overloaded** | **14%** | 1.8 |

No answer broke a promise, and vector searches' recall@10 was at least 0.979 for each kind. `--by both` has not been timed at this size.
The neighbour pays: its large puts got under two a second, and most of its 8 MB gets failed.

With 67,000 folders, single runs of 10 s gave 13 ms alone, **36** beside `flood` and 17 with a cold page cache (3ea6923); and 13 to 20
alone, 15 beside `wide`, 14 beside `get` and 29 beside `bulk` (7744712).
