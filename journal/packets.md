# Where the packets go

**Problem.** On the reference cluster a gateway's machine counted 117 TCP segments a search, and the busiest store's 39,000 a
second. Nobody knew which messages those were.

**How I counted.** The release (c850a07) with the counters of 1880dac, on one machine: 6 × 2, five replicas of each store, three
gateways, 1M chunks, 3,000 searches and 700 writes a second, `picket bench --costs`. A throwaway patch to `cluster/transport/link.go` also
tallied every frame by its method and its caller, and gave each frame its share of the socket write that carried it. Other work kept the
machine's load between 40 and 190 on 32 cores, so there are no latencies here, and CPU is rough.

## Counts don't hold still

I expected them to. But the release shares a write only when it has fallen behind, so a starved cluster sends half as much.

| with the churn | load average | a gateway's segments a search | the busiest store's a second | searches in a fence's round |
| --- | --: | --: | --: | --: |
| keeping up (the run that is itemised below) | 44 | **41.6** | **16,800** | 1.1 |
| short of cores, four runs | 64 to 114 | 18.8 to 24.9 | 7,900 to 10,000 | 3.3 in the one that was tallied |

So compare counts on a quiet machine, or you will measure the neighbours. For the same reason `--costs` meters reads with no writes: my first
version took writes alone from both together, and got a negative cost for a search. The idle and writes-only counts did hold, to about 15%.

**The 117 is the tunnel's.** The protocol makes 42 here. On separate machines it made 33 where the machine counted 106: see `sharing-rounds.md`.

## What each role uses

Sums over a role's nodes. Segments are in and out together. Calls are reads and writes only, and sleeps stand for `futex` and `epoll`.

| | gateways | permissions | versions | index |
| --- | --: | --: | --: | --: |
| a search with the churn: segments | 41.6 | 19.0 | 16.2 | 13.8 |
| calls; sleeps | 54; 13 | 23; 17 | 20; 12 | 19; 19 |
| CPU, ms, with the tally's own | 1.9 | 1.3 | 0.8 | 1.9 |
| a search with no writes, less idling: segments | 27 | 6.8 | 6.8 | 11 |
| a permission write alone: segments | 48 | 43 | 21 | 0.8 |
| a put or retraction alone: segments | 70 | 20 | 73 | 11 |
| an idle second: segments | 4,100 | 4,000 | 3,900 | 3,900 |

**A write costs nearly three searches:** 140 segments against 52, for the usual mix when each is alone. The churn is a third of a
gateway's segments, and over half of the stores'.

## A gateway's 41.6, message by message

Frames and socket writes that gateways send, for each search. Each has a reply, and those share writes no better.

| | frames | writes | segments, both ways | least |
| --- | --: | --: | --: | --: |
| polls of fences: five replicas of two stores | 9.0 | 8.8 | 17.7 | 4.0 |
| calls to the six shards | 6.2 | 5.3 | 10.7 | 3.8 |
| writes' polls sent ahead (`store/ahead.go`) | 1.2 | 1.1 | 2.3 | 0 |
| writes' checks of the request id (`store/client_id.go`) | 1.2 | 1.1 | 2.1 | 0 |
| commands | 0.24 | 0.18 | 0.4 | 0.3 |
| staging, confirming, and reading a document's record | 0.30 | 0.30 | 0.6 | 0.4 |
| fetching text | 0.08 | 0.08 | 0.2 | 0.2 |
| by the clock: witnesses, pings, heartbeats, the trail's copy | 0.29 | 0.28 | 0.6 | 0.3 |
| clients' requests and responses, the writes' too | | | 2.5 | 2.5 |
| the remainder, which I take for bare acknowledgments | | | 4.5 | 1 |
| | | | **41.6** | **12.5** |

*Least* is arithmetic, for 1,000 searches a second at each gateway and a send every 3 ms: one frame each way to one replica of each shard, and to
three of each store, with the writes' questions riding on those. The last row's is a guess. A third of 41.6 is 13.9, so **the aim needs nearly all of the list
below,** or 4 ms. A lone search on a quiet cluster can't do with under 26: 2 for the client, 12 for the shards and 12 for two majorities.

## A write's frames

Each figure but Raft's counts calls, and each call has a reply. These are writes alone, where no search's round is there to join.

| | permission write | put or retraction | least, alone |
| --- | --: | --: | --: |
| fence of the permission store: the credential, and a put's stamp | 4.8 | 5.0 | 3 |
| fence of the version store: a permission write's stamp | 4.8 | | 3 |
| the same for the admin key, which both stores vouch for, and again before reading the record | | 9.9 | 3 |
| is the request id used in the other store? | 5 | 5 | 0, in the stamp's frame |
| the record (`gateway/write/loading.go`) | | 1 | 0, from the fenced mirror |
| stage; confirm (two voters here, and no retraction has either) | | 1.6; 1.6 | the same |
| the command | 1 | 1 | 1 |
| polls sent ahead, for the acknowledgment | 5 | 5 | 2, beside the leader's outcome |
| Raft's one-way messages | 6 to 10 | 11.6 | 10 |
| **frames in all** | **47 to 51** | **72** | 28; 34 |

Raft sends 12 for a batch: four appends, four acknowledgments, and four empty appends that announce the commit. A batch has 1.2 writes.
The benchmark's puts all have `reinstate` and the admin key, so an application's plain put has two fences and a read fewer.

## The busiest store's 16,800

It is the permission store's leader. A follower has 10,000.

| segments a second | now | least |
| --- | --: | --: |
| fences' polls, 2,650 a second | 5,300 | 0 if followers answer, or 2,000 |
| Raft | 5,100 | 3,300 at a batch each 3 ms |
| polls sent ahead; request ids | 960; 370 | 0 |
| commands | 880 | 800 |
| by the clock, and index nodes' feeds | 500 | 300 |
| the remainder: bare acknowledgments, such as each empty append draws | 3,700 | 1,000 |

Each index node costs each replica about 9 frames a second each way: 4 polls as a witness, 2 for its feed, and 2.7 heartbeats on connections that
carry nothing else. With their acknowledgments, 60 nodes would be about 1,500 segments a second. That is 4% of 39,000, and 12% of the aim.

## What to change, most gain first

Gains are arithmetic from the tables, in a gateway's segments a search, and in the busiest store's a second. None has been tried.

| | change | gateway | store |
| --- | --- | --: | --: |
| 1 | **Space fences' rounds by the load.** `fence/rounds.go` keeps them 1 ms or half a trip apart, and a write's stamp hurries past that when none is under way. At 3 ms: | 11 | 3,300 |
| 2 | **Space shard calls by the load.** `fanout/outbox.go` waits only past 48 unanswered calls, so a socket write carries 1.16. Calls already prefer the replica that has one waiting | 7 | |
| 3 | **Put a write's questions in the round's frame.** `sendSoon` waits only while a poll is out, so nine in ten leave alone, and each reply to a poll sent ahead does too. One "answer once revision R is applied" for each gateway would serve all of its writes | 4.4 | 1,300 |
| 4 | **Poll a majority, and the others only when it is late.** Leave out the leader. An earlier release polled three; keep its tail in mind (`background-and-messages.md`) | 2.7, after 1 | 2,000, after 1 |
| 5 | **Batch proposals at the leader,** and let the commit ride on the next append when one is near. It also saves syncs | | 1,800 and their acknowledgments |
| 6 | **Have a replica tell gateways how far apart to poll,** by its own load. Rounds of 12 gateways 3 ms apart are 8,000 segments a second, so nothing above keeps a store's load from following their number | | |
| 7 | **One connection and one message from an index node to a replica:** the witness's poll can be the heartbeat, and the feed's reply can be the poll | | 800 with 60 nodes |
| 8 | **Don't read a socket twice.** Half of all reads find nothing: 15 of a gateway's 54 calls. A short read has emptied the socket, but Go forgets a readiness that came between two calls of `RawConn.Read`, so the loop must stay inside one | calls only | |
| 9 | Take a put's record from the mirror, at the fence that the request already has | 0.2 | |

Rows 1 to 3 reach the *must*, at 19. Row 1 overlaps with the probe that found rounds 6 ms apart no better for the tail: on the reference cluster half a trip
may already be 3 ms. Count the rounds there before building on it.

In profiles taken while the cluster was overloaded, system calls were 22 to 25% of a gateway's and a store's CPU and 8% of an index node's, and a permission
replica spent 30% applying writes. On separate machines the tunnel adds to the first, so packets matter more than that.

**Not counted:** `futex`, `epoll` and syncs one by one, more than three gateways, and anything on separate machines.
