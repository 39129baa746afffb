# Wide searches at the gateway

**Problem.** At full size, `--limit 100` held 2,000 searches a second of the 3,000 asked for. A gateway spent 3.2 ms on
one, and moved about 80 KB through a tunnel that runs on its own cores. The goal was 1.1 ms and a third fewer bytes, with
nothing less checked. **Neither was shown:** on one machine, CPU fell by 18% and bytes by 23%.

## The result

Three alternating runs on 32 cores that ran nothing else: 15M chunks, 20 shards of one replica on 18 cores with the stores,
three gateways on two cores each, the driver on eight, and 3,000 searches a second with the usual churn. The machine was
nearly full, so no run held 80 ms at limit 100. The later commit also has others' changes to the index and to writes.

| | ce31f4f | 7158f82 |
| --- | --- | --- |
| a gateway's CPU for a search at limit 100, ms | 1.74, 1.75, 1.76 | 1.45, 1.43, 1.42 |
| the same at limit 10 | 1.28, 1.26, 1.29 | 1.23, 1.24, 1.23 |
| searches that failed at limit 100, of 36,000 | 6,097, 2,307, 1,330 | 1, 170, 56 |
| the driver's CPU for the whole run at limit 100, s | 56, 46, 47 | 43, 43, 42 |

So the 90 further results cost 0.20 ms, down from 0.47. The other 1.2 ms is there at any limit: system calls, the
scheduler, the trail's sync, and the gateway's share of the churn. **I had expected the per-result work to be most of the
3.2 ms.** That profile was taken at 430 searches a second, where fewer share each beat's fixed cost.

The driver takes 300,000 results a second on under three of its eight cores, and sends 2 ms late at p99. I left it alone.

## Step by step

One gateway at 1,000 searches a second and limit 100, with a third of the churn. The machine was shared, and its CPU times
moved by 20% between equal runs, so these are the counts. Bytes are all that the process read and wrote, the trail too.

| | commit | objects | KB allocated | KB read | KB written | writes |
| --- | --- | --- | --- | --- | --- | --- |
| before | 5952671 | 2,600 | 327 | 55.1 | 44.8 | 14.5 |
| replies decoded in place and merged lazily; a document's id and label sent and verified once; further rounds on the beat | f7c95ba | 1,150 | 247 | 45.7 | 45.0 | 13.0 |
| no bitmap of partitions and fewer passages; the answer in one write, with its snapshot once | 200e271, f3f0844 | 1,090 | 235 | 39.0 | 37.5 | 11.1 |
| candidates decoded only when the merge reaches them | 7158f82 | 945 | 205 | 39.0 | 37.6 | 11.0 |

At limit 10, the first three commits took the bytes from 38.6 KB (with all of the churn) to 30.0. The CPU gain of 7158f82
was lost in the noise: 1.33 and 1.31 ms, against 1.37 and 1.21.

Each new field is asked for by the request, so old and new nodes work together. I ran the benchmark with a new gateway on old
index nodes, the reverse, and the old and new client on the other's gateway.

## The recheck

`go test ./internal/mirror -bench Recheck` rechecks 100 documents of a mirror of 10.9M.

| | µs |
| --- | --- |
| one after another | 92, 93, 108 |
| after `Warm`, which takes all of them through each step of the lookup together | 34, 39, 48 |
| with huge pages as well (`MADV_COLLAPSE` on the heap, in a throwaway build) | 30, 31 |

`Warm` only reads, so the safety argument is as it was. Huge pages would need the tables off Go's heap, for 5 µs.
Judging each folder once a search was not built: once the folders were warmed too, walking all the chains took 7 µs.
Nor was building the user's principals only once. All the builds take 14 µs with a small hash table for a map, and under churn the
pair has nearly always moved between them.

## How much to ask of a shard

A throwaway program searched the 150M-chunk corpus exactly, for 500 queries by users who see from 0.05% to 14% of it, and
played each rule against the 20 shards' lists. It gave the old rule 28% top-ups, where the cluster had shown 29%.
At limit 100, a search makes 20 calls, and then:

| candidates; which bring their text | searches that top up | further calls | passages | documents read |
| --- | --- | --- | --- | --- |
| 16; the best 8, and all others of their documents (the old rule) | 28% | 1.6 | 222 | 127 |
| **16; the best 8, and more of their documents until another gets ahead** | 28% | 1.6 | 188 | 128 |
| the same with 7 | 28% | 2.5 | 169 | 116 |
| the same with 5 | 28% | 5.9 | 137 | 97 |
| 16; the best 8 only | 28% | 2.2 | 173 | 129 |
| 16; none | 28% | 19.3 | 100 | 73 |
| 24; the old rule | 10% | 1.6 | 266 | 128 |
| 16, but a shard searches again by itself if they are of under 8 documents; the best 8, or of 6 documents | 4% | 0.9 | 218 | 139 |

**I had thought that further rounds were a large share of the packets.** Nearly nine searches in ten make one, but of only
one or two calls. So they cost latency, and it isn't worth much to avoid them: the last row doubles the candidates that the
index must find. The chosen rule is free, and at limit 10 it sends 48 passages for 59. Nothing adapts, since there was
little to win. A top-up now fetches the other shards' missing text too, so that no fetch need follow it.

## Smaller choices

- **One write.** net/http sent an answer of 25 KB in three writes, and TLS cuts it further. The connection now holds them and
  sends one.
- **The snapshot once, or compression.** The token in every result was 7.8 KB of 25. Compression might have saved more, but
  costs CPU, and the benchmark's small vocabulary would have flattered it. I did not time it. A header is free.
- **A beat of 6 ms** instead of 3 made 23% fewer writes, but saved only 2% of the process's CPU (1.10 and 1.08 ms, against 1.11
  and 1.10), and added 5 ms to the median. Loopback has no tunnel, where the packets may count for more.
- **No pool of candidates or replies.** It might save 20 µs, and one use after release would show a user another's text.
- **A malformed candidate is found late**, since decoding is lazy. It then makes the search `partial`, where a malformed
  reply goes to another replica. A list out of order counts as malformed.

**What is left**, in µs of the 965 that a profile at cd8e19b showed for a search: system calls 312 (of which the trail's write and sync
69), the scheduler 113, allocation 91, the merge and the recheck 109, seals and text 58, and encoding 22. The requests are 14 KB
of the bytes, mostly principals. Sending those shorter needs the shards to know them by less than their 64-bit hash.
