# Searches share their writes to the index

**Problem.** At six shards the release sent almost every shard call in a packet of its own: sends were spaced only past 48 unanswered
calls, which six shards never reach (`packets.md`, row 2).

Unless it says otherwise, a figure is one run of 15 to 20 s on separate machines: 6 × 3, 6M chunks, ten store replicas, three gateways,
3,000 searches a second with the churn. "Before" is e4bc3f6, whose messages are the release's. Times are the client's p50 / p99 in ms, and segments
are in and out together, for each search. **The 117 is now explained:** a machine here counts about 3.3 segments for each of a node's own, because of its tunnel.

## The gap follows the overlap (e7ab829, with 965306b)

| | index nodes' segments | a gateway's | its machine's | CPU, ms | time | a handshake's p99 |
| --- | --: | --: | --: | --: | --- | --: |
| before | 16.1 | 34.1 | 109 | 5.48 | 9.6 / 22.2 | 6.4 |
| these two alone | 7.0 | 25.7 | 87 | 5.20 | 12.1 / 24.8 | 6.3 |
| with shared fence rounds too (1f46117) | 6.9 | 13.6 | 51 | 5.36 | 12.6 / 24.7 | 6.5 |
| `limit` 100: before | 14.1 | 27.6 | 105 | 6.37 | 25.0 / 63.3 | 15.4 |
| these two alone | 7.8 | 24.3 | 100 | 6.11 | 21.3 / 49.3 | 10.5 |
| 1f46117 | 8.0 | 14.8 | 73 | 6.01 | 17.1 / 37.2 | 6.2 |

The hosts were noisier in the first runs with `limit` 100, so part of that gain is theirs. Later rows have other people's changes too.

**Sharing buys packets, and on healthy hosts it costs time.** I expected the shorter tail that `design.md` saw at full size. With fixed gaps,
switched every 3 s within one run, the medians of twelve seconds each were:

| gap, ms | 0 | 2 | 4 | 6 |
| --- | --- | --- | --- | --- |
| time | 13.4 / 26.2 | 13.5 / 27.0 | 14.5 / 27.2 | 16.0 / 28.9 |

So 4 ms is the longest that is nearly free, and it is kept for the room that it leaves when a gateway is lost or the shards are many.

The gap is 150 µs for each call that a search usually finds under way. I reasoned against two other rules, and built neither. A gap from the
rate of searches would make one quick caller wait for nobody. A gap from the round trip would share nothing on one machine. The count is a moving mean, because
just after a batch is answered nothing is under way. Hedges, top-ups and fetches of text leave at once (759b118); I didn't time that apart.

965306b mends three things by reading the code, and was not timed apart either. TLS wrote each 16 KB record with its own system call. One slow call held the replies of
every later batch, and a spent timer split the next. Each call had a timer for its deadline.

## Eighteen shards

A search that does no work (`--op floor`) cost the index 56 µs a call before, and 59 after, on another corpus whose writes are dearer. Its segments
went from 20 to 15, and a gateway's from 36 to 23, the fences' part included. So the gain is small here, because the release already spaced these sends.
Of a real call's 200 µs before, a profile gave 18% to reading and writing, 8% to the scheduler, 5% to looking up the principals and 7% to their folders.
The rest is the search. At 18 shards 23% of searches fetch text in a second round, since only two passages come with a reply.

**Not built.** Reading a socket once (`packets.md`, row 8) needs the whole read loop inside one `RawConn.Read`, where closing the socket deadlocks, and I put the gain at 1%.
Sending principals as hashes would give up the index's exact names. Pings are about 0.7 of a gateway's segments at 60 nodes, by arithmetic.

## Costly searches are not hedged (e7ab829)

All of a search's calls were hedged at 40 ms if half had not answered. That is just the search that is costly everywhere, and at one search in twenty the
budget of one call in ten stops none of it. Now a call is hedged only once half of its siblings have answered, or its replica is silent, or a second has passed.
A script showed 20 calls for 20 shards. A call with no siblings is still hedged after 10 ms, within the budget.

## Lost nodes (5c3e66c)

The range of the seconds' p99s. Nothing was refused in any of these.

| | healthy | a gateway paused | killed | an index node paused | killed |
| --- | --- | --- | --- | --- | --- |
| before | 25 to 51 | 35 to 98 | | | |
| with all of the above, and before shared rounds | 20 to 27 | 23 to 42 | 29 to 50 | 20 to 28 | 22 to 28 |

As the killed gateway came back, three seconds had 62 to 96. I didn't find out why; a trail's copy moving back to it is my guess.
Reading the client showed two more faults, which I didn't time apart. A hiccup of 20 ms kept a gateway out for 250, so that one bore all the load. And when all
seemed silent, the paused one looked the quickest.

## The trail (ba50ed6)

The trail's step has a mean of 2.3 ms and a p99 of 8 to 16 at peak, and 3.0 with `limit` 100. A bare sync on such a machine takes 0.17 ms idle and 0.35
under load, so most of the step is waiting for threads and for the sync ahead. But each 2 MB of zeros took 12 to 15 ms, and all responses waited for it. The file now grows by 256 KB.
Nobody waits for the second copy unless it is 2 s behind.

## On one machine: a miss

`picket bench --chunks 15000000 --shards 6 --replicas 1`, three runs each in turn, in ms of CPU a search:

| | all | gateway | index | stores |
| --- | --- | --: | --: | --: |
| a0ee20a | 4.11, 4.08, 4.31 | 0.88 | 2.45 | 0.78 |
| e842685 | 4.73, 4.51, 5.08 | 1.29 | 2.40 | 1.04 |

That is 1.15 times, where the release had 1.3 and the aim is 0.6. The gateway makes only 11 segments a search there, so messages are no longer the cause.
The index's search alone is the whole of the aim.
