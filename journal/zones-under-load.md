# Zones and upgrades under load

## What was measured

The targets for three zones had never been tried under load. `picket bench --event zone-…` now does that with processes. These runs are small: 20,000 chunks in two shards of three, three gateways,
150 searches by vector and 45 writes a second. The nodes, the driver and its proxies shared **four cores of a busy machine**, so they show stalls and timeouts, and nothing about capacity.
The zone has both stores' leaders, and fails for 16 s. Each figure is one run's, in ms. No search was refused or partial in any, and no answer was wrong.

| event | p99 before | p99 in the worst 20 s, of the worst kind of user (80) | slowest revocation (3,000) | new version, p99 (30,000) |
| --- | --- | --- | --- | --- |
| silent | 28 | 17 | 890 | 128 |
| mute, before the change below | 20 | 51 | 1,054 | 127 |
| deaf, before | 23 | **792** | 2,115 | 178 |
| deaf, after | 18 | 24 | 1,543 | 260 |
| lossy, before | 42; 31 | **93; 205; 322** | 395; 403 | 279; 387 |
| lossy, after | 23; 77; 19 | **259**; 60; 60 | 480; 421; 452 | 478; 390; 276 |
| killed, and then the new leader crashes; five replicas, 200 a second | 62 | 310, of which the crash is a gap of 479 (5,000) | 788 | 150 |
| killed for good; five replicas; whole on spares in 13 s | 72 | **81** | 863 | 273 |

The client repeats a refused read at another gateway, so a gateway's refusal shows here as time.

## Most misses were the rig's

On four shared cores, the timeline of `zone-and-crash` had a second peak of 260 ms, when the zone's nodes started again. On ten shared cores a silent zone still gave 93 ms, all of it in the seconds after it woke.
That could have been gateways that turn to stale nodes too soon, or only the rig. So `--node-cores` now gives each node a core of its own, and a gateway two. Both peaks went, with no change to the product.
[The manual](../docs/reference/cluster.md#what-a-lost-zone-costs) has those figures.

What is left of a crash is the time in which the store has no majority: the restart, and an election, about 0.4 s. No search fails, but 2% of a window's searches wait for it.
A lossy zone's 69 ms is, by the constants, the client's way round a stalled gateway: a late round, 15 ms more, a health check, and the search again.
The one earlier run with 259 ms did not come back in four more, so its cause is still unknown.

## Real packets, at the full rate

Each zone was a network namespace on one bridge, with no added delay, and `nft` dropped packets at the border of one that had two of each store's five replicas. The client's connections crossed that border too.
Each node had its own cores, and there were 50,000 chunks. The leaders were wherever they fell. The fault lasted 14 s of a 22 s run, which stands for the window. One run each, in ms:

| searches a second | the zone | p99 of the worst kind of user | worst second's p99 | slowest revocation |
| --- | --- | --- | --- | --- |
| 3,000 by vector | loses 2% each way | 17 | 22 | 431 |
| 3,000 by vector | is deaf | 51 | 91 | 1,240 |
| 2,000 by words | loses 2% each way | 19 | 29 | 221 |
| 2,000 by words | is mute | 40 | 63 | 1,540 |

None failed or was wrong. So the proxy's stall of 200 ms makes loss look much worse than it is on a busy connection.

## A deaf leader kept its followers

A revocation took up to 2.1 s in a deaf zone, against 0.9 in a dead one. The deaf leader's heartbeats still arrived. Raft deposes it after one or two leases of 0.7 s, and only then does its followers' lease begin to run out.

| option | outcome |
| --- | --- |
| A shorter lease | Not built. Every slow sync would risk an election |
| The leader says when it steps down | Not built. It needs a new field, and still waits for up to two leases |
| A leader that has heard no majority for half a lease sends nothing | Chosen: 1.06 and 1.16 s, against 2.0 before. It only holds messages back, so it can't be unsafe, and it ends with the next answer |

## A gateway that is cut off looked healthy

A client gives up on a gateway that answers nothing for 20 ms, and checks its health to tell that from a slow search. A gateway that is cut off from the stores answers those checks at once.
So the reads that it held waited a second for its refusal. In a lossy zone they waited 200 ms whenever its connections to both remote replicas stalled together.

| option | outcome |
| --- | --- |
| Repeat any read that is slow | Not built. It doubles the costliest searches, and adds to an overload |
| Fail the readiness check sooner | Not built. A load balancer would drop every gateway at each hiccup of a store |
| The health check says that a fence is overdue | Chosen. The clients repeat a read only at a gateway that doesn't say so |

A round is overdue 15 ms after it is late, which is at twice the usual round trip. A healthy cluster pays one lock for each store in a health check. When a store stalls for everybody, a waiting read
may be sent to each other gateway once, until the client has found that one stalled too. Clients behind one load balancer's address gain nothing.

One lossy run after the change still had 259 ms. In it no gateway answered for 168 ms, which is something else, and I didn't find what. The machine's disk was shared.
The proxy stalls a connection for 200 ms at each loss, where TCP on a busy connection recovers in a few round trips. Real loss is [measured above](#real-packets-at-the-full-rate).

## The rolling upgrade

```sh
make build bin/picket-3d7133f8
bin/picket bench --event upgrade --upgrade-from bin/picket-3d7133f8 --workload typed --chunks 20000 --replicas 3 --gateways 3 \
  --rate 150 --permission-rate 30 --document-rate 15 --folder-rate 10 --event-at 6s --duration 70s
```

That restarts 15 nodes three times each: forward, back and forward. Then it finalizes. It exits with 1 on a wrong answer, a node that exits or one that doesn't recover; `failed=` counts the refusals.

| searches | took | p99 before | in the worst 20 s (80) | refused, partial or wrong |
| --- | --- | --- | --- | --- |
| by vector, at dbd850c9 | 26 s | 18 | **97** | 0 of 14,623 |
| by words, at 272f89af; the cores were already too few | 39 s | 124 | **95** | 0 of 15,138 |
| hybrid, at 1643655c | 33 s | 43 | **89** | **6** refused of 18,055 |
| hybrid, mended; a compiler shared the cores at first | 35 s | 805 | **650** | 0 of 14,227 |

The six were second pages. A page's token covered the new field `plain`, which an old gateway drops, so neither kind opened the other's tokens. The token now leaves it out.

The rig restarts nearly two nodes a second on the cores that serve, which separate machines would not feel. With a core for each node, the hybrid run has 28 ms.

## The upgrade from 0.2.0

400,000 chunks of prose in two shards, on the same four cores. Times are from the first SIGTERM, one run each.

| start | all stopped | first answer | full answers by words | making 194,000 rows' postings |
| --- | --- | --- | --- | --- |
| 0.2.0 again | 0.5 s | 2.3 s | 2.3 s | |
| the upgrade | 0.4 s | 2.1 s | 9.1 s | 6.7 s |
| the upgrade, indexing up to four pieces at once | 0.4 s | 2.2 s | 7.0 s | 4.9 s |

The stop itself is a plain restart's. What grows with the corpus is the postings, whose words have changed. By arithmetic, 25 µs a row is three minutes for a shard of 7.5M rows on two cores,
during which searches by words are `partial`. Reading the content and merging the pieces are still serial. Four pieces at once take 128 MiB of content in memory, in place of 32.

With postings of format 7, and 100,000 chunks in one shard, the upgrade gave its first answer after 1.7 s, and full ones by words after 3.7 s. A plain restart of 0.2.0 took 1.9 s.
