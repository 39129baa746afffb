# The figures of release 0.1.0

This was `docs/performance.md` until the index changed shape. Its machines were quieter than those of the present page.

## Full size, on separate machines

150M chunks in 10.9M documents, at 3,000 searches a second. The machines were virtual, on shared AMD EPYC (Zen 5) hosts with
4 GiB a core: 60 index nodes (20 shards × 3) and five replicas of each store on 2 cores each, three gateways on 4, and the
driver on 8. Each figure is from one run of 7 to 30 s at commit d8312e4, or, where marked †, at a slightly earlier one.
The hosts' other tenants move the p99 by up to half between runs.

```sh
picket bench --dir DIR --chunks 150000000 [--vectors uniform] --load-only --part 0/2     # and 1/2, on a second machine
picket bench --dir DIR --chunks 150000000 [--vectors uniform] --skip-load [the flags below]
```

Every *must* is met on both sets of vectors, with one exception: uniform vectors with `limit` 100 while the text is not yet in memory. The *aims* are for clustered vectors, and those in bold are missed. Times are in ms.

| | flags | must | aim | clustered | uniform |
| --- | --- | --- | --- | --- | --- |
| search p99: contractor, staff, manager, auditor | | 80 | 15 | **25, 23, 23, 22** | 29, 30, 35, 43 |
| median | | | | 13 | 17 |
| recall@10, by kind likewise | | 0.95 | | 0.992, 0.988, 0.982, 0.980 | 0.992, 0.990, 0.986, 0.978 † |
| p99 in the 20 s after the permission store's leader is killed; paused | `--timeline` | 80 | 30 | **31**; 28 | 41; 52 |
| the version store's leader | | 80 | 30 | 25; 25 | 49; 47 |
| an index node, in one of the slowest shards | | 80 | 30 | 27; 24 | 50; 54 |
| a gateway | | 80 | 30 | 29; 29 | 54; 54 |
| p99 of all kinds in the worst second of those eight | | | | 34 | 49 |
| searches refused in those eight | | | none | none | none |
| p99 before and after removing a group that gives 30,000 users 2M chunks | `--event remove-group` | 80 | no change | 27, 25 | 39, 41 |
| p99 with a metadata filter | `--filter line=marine` | 80 | 30 | 27 | 41 |
| p99 with `limit` 100 | `--limit 100` | 80 | 30 | **49** | 65, 63, 61 and 76 in four runs; [overloaded when cold](#little-room-on-uniform-vectors) |
| CPU for one search, all nodes and the churn | | | 4 | **13.1** | 21.2 |
| of which the index; gateways; stores | | | | 10.3; 1.2; 1.6 | 18.6; 1.1; 1.5 |
| searches a second held inside 80 ms | `--rate 1000,2000,…` | 3,000 | 15,000 | **9,000** | 3,000; not 4,000 |
| a revocation's acknowledgment, p99 | | | 20 | **39** | 42 |
| a new version searchable, p99 | | 30,000 | 1,000 | 56 | 63 |
| loading the corpus, until searchable | | | 15 minutes | 4.5 minutes † | 4.0 minutes †, with 45 of the index nodes |
| a killed index node; gateway serving again | | | 30 s | | 6 s; 16 s |
| memory that must stay resident: index node; gateway | | | 150 bytes a chunk; 2 GiB | 149 bytes; 1.3 GiB | 150 bytes; 1.3 GiB |

| also, on clustered vectors | flags | |
| --- | --- | --- |
| p99 over gRPC; over JSON | `--protocol` | 26; 27 ms |
| p99 of `GetDocument` | `--op get` | 22 ms |
| a retraction storm, with one replica paused | `--event retraction-storm` | no change |
| and then its whole shard, for 8 s | | nine searches in ten `partial`, and the rest shed; writes go on; normal a second later |


### Little room on uniform vectors

A shard scans all that the user may see, at the speed of memory. Its slowest machines are then 60% busy at peak, and there is
not much more to be had than the 3,000 a second.

- **With `limit` 100 and a cold page cache, the must is missed.** These machines evict idle pages within minutes. The first run after 15 idle
  minutes and a restart was overloaded for four of its 20 seconds, and shed 2% of its searches. The three that followed it passed.
- `limit` 100 follows the hosts' other tenants: at the two commits before, it took 35 to 48 ms in five runs on quieter hosts,
  and 175 in one that met a stall, since fixed.
- A lost index node and `limit` 100 together were not timed, and would probably overload its shard.

A fourth replica, or a third core, is the remedy ([sizing](../docs/reference/sizing.md)).

### What stands in the way of the aims

- **The network, for 15 ms.** These machines talk through tunnels that run on their own cores, with round trips of over 2 ms. A search needs
  one from the client, the slowest of 20 from the gateway, and a disk sync. At 1,000 searches a second the p99 is already 16 ms.
- **Gateways, for the rate and `limit` 100.** At peak a gateway's machine is over half busy, a third of that for the tunnel, and
  it is the gateways that shed at 10,000 a second. More of them should lift both; that was not tried.
- **Memory latency and messages, for the CPU.** A shard's search costs about 0.15 ms [alone](../docs/reference/index.md), and 0.5 ms here with its
  messages, the churn and cold caches. At 9,000 a second, with more to share each message, a search costs 8 ms in all.
- **Four and a half round trips and two syncs, for a revocation,** which makes its median 13 to 20 ms here.

## On one machine

32 virtual AMD EPYC cores and 128 GiB, with 20 shards of one replica, three replicas of each store and one gateway:
`picket bench --chunks N --shards 20 --load-workers 20`. For want of disk, seven or eight shards of the larger runs kept their files on
a RAM disk. One run each, on clustered vectors. The aim at 150M is a p99 of 80 ms: **met on the Zen 4, missed on the Zen 3**.

| | Zen 4 (AVX-512) at d8312e4: 15M chunks | 150M | Zen 3 (AVX2) at 275e668: 15M | 150M |
| --- | --- | --- | --- | --- |
| search p99 at 3,000 a second, ms | 11.2 | **17.3** | 41 | **overloaded**; 51 at 2,000 |
| median, ms | 4.6 | 7.9 | 14.3 | 20 at 2,000 |
| recall@10 of the worst-served kind | 0.990 | 0.982 | 0.990 | 0.981 |
| CPU for one search, ms | 5.4 | 7.0 | 6.7 | 8.7 |
| loading, until searchable; until merged, s | 17; 23 | 168; 210 | 29; 35 | 259; 347 |
| memory of an index node, without page cache, MiB | 215 | 1,065 | 225 | 1,104 |
| memory of the gateway, MiB | 277 | 1,432 | 293 | 1,298 |

At 150M, peak takes two thirds of the Zen 4. The Zen 3's host had other tenants. On uniform vectors it holds 500 searches a second, and not 1,000.

### Sixty index nodes as processes

`picket bench --shards 20 --replicas 3 --store-replicas 5 --gateways 3 --chunks 10000000 --duration 10s --warmup 3s`, three runs of
each, alternating, on the Zen 3.

| | commit e76c281 | commit 275e668 |
| --- | --- | --- |
| p99 at 1,500 a second, ms | 58, 42, 33 | 29, 26, 34 |
| CPU for one search then, ms | 15.5, 15.7, 15.7 | 15.5, 15.6, 15.7 |
| p99 at 3,000 a second, ms | overloaded twice; 121 | overloaded twice; 82 |

## Against release 0.1.0

The guarantees of [recovery](../docs/reference/consistency.md) and [loading](../docs/reference/permissions.md) have a cost, which the figures at commits d8312e4 and
275e668 don't include. Three runs of each, alternating, on 32 idle EPYC cores. The first four rows are from
`picket bench --chunks 4000000 --shards 4 --duration 10s --warmup 3s`, and the rest from `picket up`.

| | a0ee20a | 20d0328 |
| --- | --- | --- |
| CPU for one search, all nodes and the churn, ms | 2.82, 2.65, 2.77 | 3.41, 3.45, 3.58 |
| search p99, ms | 14.2, 11.4, 12.0 | 14.7, 14.1, 14.7 |
| loading, until searchable, s | 10.6, 9.3, 9.0 | 10.7, 10.9, 12.2 |
| memory of the gateway, MiB | 202, 197, 201 | 224, 232, 234 |
| importing 300,000 rows of CSV, s | 3.7, 2.9, 3.0 | 4.0, 4.0, 3.8 |
| syncing them with 1% changed, s | 1.8, 1.6, 1.6 | 2.1, 2.1, 2.1 |
| importing 200,000 chunks of JSON Lines, s | 1.9, 1.6, 1.7 | 1.8, 1.7, 1.7 |
| importing 6,000 Markdown files, s | 0.98, 0.93, 0.97 | 1.12, 1.09, 1.02 |

## Against the first version

`picket bench --chunks 10000000 --shards 4 --duration 10s --warmup 3s --recall-samples 100`, three runs of each, alternating, on the Zen 3.

| | the tag `baseline` | commit 275e668 |
| --- | --- | --- |
| CPU for one search offered, ms | 10.0, 9.9, 10.2 | 3.2, 3.1, 3.3 |
| search p99, ms | overloaded in all three | 13.4, 12.0, 14.6 |
| searches answered a second, of 3,000 | 1,544, 1,360, 1,960 | all |
| recall@10 of the worst-served kind | 0.984, 0.991, 0.985 | 0.989, 0.990, 0.987 |
| loading, until searchable, s | 23, 20, 18 | 18, 20, 19 |
| until merged, s | 37, 33, 32 | 62, 68, 64 |

The baseline has no audit trail. Its scan stalls on this processor, so the gain is smaller on a Zen 4, where the two were not
compared. Merging is slower now because it also clusters the vectors.

