# The trail: a chain for each start, anchored in the version store

**Problem.** A gateway must come back by itself from a torn, older, damaged or empty disk, and the auditor must still
see the loss. One chain for a gateway's whole life would need repair at each start, and an older disk would fork it.

**Choice.** Each start begins a chain with a random id, and registers it in the version store before its first entry.
Nothing is appended to an old file, and start-up reads nothing. A disk error ends the chain in the same way. The price
is that a gateway which has just started needs one write, and so a leader, before it answers.

Considered, not built: a key in the store for each file (about 2,000 a day at peak, all in every mirror); retention by
the wall clock (one jump forward would delete the trail, so it follows the store's `kept_after`).

**What it costs.** Start 1b8cc4f, candidate baf270a, three alternating runs of `picket bench --chunks 2000000 --shards 4
--gateways 2 --duration 20s` on a 32-core virtual machine:

| | without | with |
| --- | --- | --- |
| CPU ms a search, cluster | 5.12, 5.04, 5.14 | 5.29, 5.39, 5.26 |
| of which gateways | 1.08, 1.04, 1.10 | 1.19, 1.23, 1.22 |
| p99 ms, all kinds | 27.8, 13.4, 28.0 | 19.4, 17.2, 68.2 |
| seconds that the cores waited for their host | 110, 11, 122 | 25, 24, 130 |

The p99 follows the host's waits, so these runs can't settle it. Gateways side by side in one cluster share the
noise, on a machine with a load of 30 to 40:

| gateway | the trail's delay: mean, median, p99 | search p99 |
| --- | --- | --- |
| synced by a flusher goroutine (kept) | 1.61, 0.89, 11.95 ms | 21.5 ms |
| synced by the request itself when the disk is idle | 1.69, 0.97, 8.80 ms | 20.6 ms |
| synced in the background | 0.03, 0.03, 0.14 ms | 12.9 ms |

So the aim of 10% is met for the cluster's CPU, and missed for p99 on a shared, busy disk. It has not been measured on
a gateway with its own disk. I guessed that hand-overs between goroutines were much of the delay. They weren't, and
that variant was dropped. `O_DIRECT|O_DSYNC` took 178 µs at the median against 286 for a write and `fdatasync`, in a
loop of 1,500, but no less at p99 (729 against 637), and it isn't portable, so I didn't build it.

## The auditor's questions at full size

On 32 virtual AMD EPYC cores.

| with 11 million documents and 300,000 searches of 10 results in the trail | |
| --- | --- |
| `audit verify` | 15,500 responses a second, on about 4 cores, in 1.3 GiB |
| `Explain`, now | 7 ms |
| `WhoSaw` | 0.4 s |

The workload is `go test ./internal/gateway/audit -run - -bench Audit -documents 11000000 -timeout 30m`. Its users and documents
are drawn evenly, which is the hardest case, and it has no text to compare.

At that size, with 45,000 people and on a machine overloaded fivefold, the copy took 0.3 s and 0.8 GB, `who-can` 0.1 s more,
`can-see` of a million documents 1.3 s, and the preview of emptying a group of 30,000, which affects 917,000 places, 13 s:
`go test ./internal/consistency/mirror -run - -bench Questions`.

Reading seven folders as they were a month ago takes 48 ms from the index, when each has had its share of 90 days of
700 writes a second: `go test ./internal/audit/past -run - -bench AMonthAgo`. That index has 100 folders and is in
memory; at 11 bytes an edit, a whole one would take 60 GB.

## A trail that aged out early

One run of `picket chaos` found a `WhoSaw` that reported no problem and lacked a response, 7 s after the version store's leader was cloned.
At c0051bb, `picket chaos --seed 2 --faults clone,cut-gateway --gap 2s --history-keep 4s --documents 100 --shards 1 --queries 150 --writes 40` repeated it twice in three
minutes, each time after that fault. The missing responses were under 3 s old.

The clone itself was innocent. The fault also leaves a gateway with the leader and one replica that is cut off from it. Fences take the highest revision of a majority,
so queries go on. The witness's floor takes the lowest, so it stands still. The floor dated the trail's segments, and a segment ages out when the store drops that revision.
So the responses of those seconds were passed over and deleted early, by as long as the replica had lagged, and the store's own time of its oldest history didn't say so.

My first guess was a second hole, which is real but was not this one: the asking gateway said what had aged out, and each other gateway read the anchors again, later, and passed over more.

- Segments and anchors are now dated by the newest snapshot that the gateway has served, if that is later than the floor.
- Each scan says what it passed over, from its own anchors and from the times in the chain itself, so the answer no longer rests on any date being right. `verify` does the same.
- An aged chain's anchor stays for a second `history_keep`, to give that time.
