# The figures of release 0.3.1

These were the manual's until 0.4.0. The typed workload then sent `plain`, had no typos, and used the Go client. The machines were quieter than those of [the later runs](where-the-time-goes.md).

## At full size

The machines were virtual Zen 5 EPYCs, shared with other tenants, who took up to 60% of one gateway. A bare TCP handshake had a p99 of 9 to 15 ms, and a search that does no work 29.

```sh
picket bench --dir DIR --chunks 150000000 --seed 303 --workload typed --load-only
picket bench --dir DIR --chunks 150000000 --seed 303 --workload typed --skip-load --rate 3000 --warmup 10s --duration 25s
```

Each figure is one run of 15 to 25 s. The target is 80 ms, and **bold** misses it.

| searches a second | p99 of staff | of the worst-served kind | CPU for one search, all nodes, ms |
| --- | --- | --- | --- |
| by words, 2,000 | 54 | 74 | 21.6 |
| by words, 3,000 | **81**, 72, 65, 76 | **103, 110, 90, 116** | 17.8, 18.2, 18.7, 19.3 |
| the same, in two runs whose handshakes had a p99 of 33 and 210 ms | **187; 3% refused** | **278; 3% refused** | 21.0; 19.3 |
| the same, beside `--paste anyone,one-user` | 76 | **111** | 19.2 |
| `--search-box`, 1,500 | **106** | **152** | 35 |
| `--by both`, 1,500 | **148** | **707** | 45 |
| `--by vector`, 3,000 | 75 | **130** | 19.8 |

- **Changes.** In the four steady runs at 3,000, a revocation's p99 was 52 to 74 ms, and 99% of new versions were searchable in 0.2 s.
- **Overload.** Offered 9,000 searches by words a second, it answered 3,524 inside 80 ms.
- **Harder work.** In later runs, with queries that nobody had tuned to, the p99 at 3,000 by words was **113 to 122**. Where staff see a sixth of the corpus,
  the cluster answered at most 1,280 searches a second by vector, and 1,013 by both. Clients that don't back off can overload it until it answers none, and putting every document again failed **46 to 79%** of searches.
- **A zone cut off** for 30 s, at 2,000 by words: the worst 20 s had a p99 of **273**. One answer was incomplete meanwhile, and **166** in the second after the zone came back. The slowest revocation took 1.6 s.
- **Loading** took 10 minutes until saved, and 12.4 until merged. After a restart of every node, the cluster was healthy in under a minute.

Other tenants and slower memory can double these times, as [the journal](new-engines-at-full-size.md) shows.
Not run at this size: recall by vector, chunks of 100 bytes, uniform vectors, 768 dimensions, repair and an upgrade.

## Against 0.3.0

Three runs of each release in turn, on 32 cores, of `picket bench --warmup 2s --duration 15s`. No search failed, and no check. These are the ranges of the p99, in ms. The host held up one run of 0.3.0, which gave the highest figures of its first two workloads.

| flags | | 0.3.0 | 0.3.1 |
| --- | --- | --- | --- |
| `--rate 2000` | a search | 6.6–12 | 6.8–7.8 |
| | a revocation | 11–20 | 10–12 |
| | a retraction | 21–36 | 19–23 |
| | CPU for each search, in the mean | 3.0–3.4 | 3.0–3.3 |
| `--workload typed --rate 1000 --event retraction-storm --event-at 3s` | a search | 15–222 | 16–20 |
| | a revocation | 14–533 | 16–17 |
| | a retraction | 32–517 | 33–45 |
| `--chunks 200000 --shards 2 --replicas 2 --gateways 2 --rate 1000 --event reissue-storm --event-at 3s` | a search | 11–17 | 12 |
| | the slowest write of the storm | 84–164 | 83–105 |
