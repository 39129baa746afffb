# Sharing a fence's rounds

**Problem.** Gateways and stores were busy with packets. `packets.md` found two thirds of a gateway's to be polls of fences and writes' questions.

**Method.** Separate machines: 5 + 5 store replicas, 3 gateways, 6 × 3 index nodes, 1.5M chunks, 3,000 searches and 700 writes a second.
A throwaway patch switched settings every 2 s within one run, so each row of a table has 8 s of it. Times are the client's p50 / p99 in ms. A bare
handshake took about 2.2 / 6. Segments are a machine's, in thousands a second, which for a gateway is also its count for a search.
**A p99 here moves by a fifth with the hosts,** and follows the handshake's. The counts and medians hold still.

## Why 117 and not 42

The machines' network is a tunnel that runs over TCP, on the same machine. Before any change, a gateway's own sockets had 33.4 segments a search
and its machine 106: each packet is counted about 3.2 times. A nearly idle gateway's machine still has 6,700 a second, and a store's 5,300. The MTU plays no part.
So a third of the release's count leaves about 9 of our own segments a search, of which the client's are 2.5.

## What each change gains (6550ceb)

Shard calls were not yet spaced. Each row adds to the one above. All rows have the leader's answer in the outcome.

| | gateway | permissions' leader; a follower | search | permission write | put |
| --- | --: | --: | --: | --: | --: |
| rounds 1 ms apart, every replica polled, each write's questions sent at once | 103 | 41.4; 25.4 | 10.3 / 22.2 | 19.3 / 39.6 | 29.1 / 54.2 |
| rounds 3 ms apart, by the replicas' pace | 92 | 37.8; 21.6 | 10.2 / 21.1 | 19.1 / 36.9 | 26.5 / 43.0 |
| a majority without the leader, and the others when it is late | 88 | 33.7; 21.8 | 10.1 / 20.1 | 17.2 / 32.4 | 25.4 / 48.1 |
| **a write's questions ride on the rounds** | **74** | **28.8; 18.0** | 9.6 / 19.0 | 16.1 / 27.9 | 23.8 / 38.8 |

The majority gains little alone, because the writes' questions still wake all five. The two belong together.

Two changes were timed only as one, in separate runs. The leader answers its poll in the outcome's packet, and a put or retraction reads its records at the fence that the
request already has. A retraction's median went from 27 to 19, a put's from 34 to 24, and the leader's count from 31.6 to 28.8.

The pace is counted, not regulated: a replica asks for a fixed gap for each gateway that polled it ten times in the last 200 ms. I thought of steering the gap
toward a rate, but a lone client that rightly ignores the gap would wind that up for everyone.

## What lost

Each differs from the last row above in one thing. Those marked † are from a second, noisier run with shard calls spaced, where that row was
56, 11.5 / 23.1 and 15.7 / 31.8.

| | gateway | search | permission write | |
| --- | --: | --: | --: | --- |
| poll four of five | 79 | 9.7 / 19.6 | 15.8 / 31.8 | no better tail |
| late after 2.5 round trips, not 1.5 | 74 | 9.9 / 20.7 | 15.4 / 26.4 | 0.6% of rounds widen, not 4%. I took 2 |
| rounds 5 ms apart | 71 | 11.2 / 19.9 | 16.5 / 27.8 | |
| the same † | 52 | 11.5 / 26.4 | 16.8 / 36.3 | now hidden behind the shards' gap, so I took 4.5 (c574d50) |
| rounds 7 ms apart | 66 | 13.1 / 22.3 | 18.8 / 30.4 | every search waits for it |
| a stamp begins a round at once † | 63 | 11.4 / 26.4 | 14.7 / 31.9 | 1 ms of the median, for an eighth more packets |
| no polls ahead: the round after the outcome acknowledges † | 54 | 11.0 / 26.5 | 18.7 / 40.8 | it would have removed `ahead.go`, but costs 3 ms |

I didn't try taking a put's record from the mirror, which has only abridged records; the read is under 1 of the 51. Nor do a gateway's commands share
a packet: at 170 a second, few meet.

## Where it ends

Whole runs of 20 s. Ours have the transport's changes too.

| | gateway | busiest store | search | revocation | retraction |
| --- | --: | --: | --: | --: | --: |
| c850a07 | 106 | about 41 | 13.2 / 30.8 | 20.3 / 43.3 | 33 / 63 |
| a0ee20a, two runs | 56, 55 | about 45, 34 | 9.4 / 17.9, 11.8 / 23.8 | 14.7 / 31.8, 25.2 / 54.8 | 15 / 26, 15 / 28 |
| c574d50 and a828eaa | 51, 51 | 29.5, 28.6 | 11.3 / 22.8, 12.2 / 25.8 | 15.3 / 30.0, 18.4 / 38.6 | 23 / 41, 25 / 45 |

A gateway has just under half of the release's segments, and not a third. The leader has 70%: it gets next to no polls now, and what is left is Raft's and the idle
count. A revocation is level with a0ee20a's, and far from half: it is four and a half round trips, and this removed none. A retraction still reads its text first.

**Faults.** In a run of 60 s with a usual p99 of 19 to 28 for each second, I paused a follower of each store for 8 s, paused the permission store's leader for 8 s, and killed the version store's leader.
No search failed. The worst second after each had a p99 of 30, 44 and 32. Writes waited up to 1 s for an election.

**Twelve gateways,** nine of them on index machines:

| | leader; a follower | search | permission write |
| --- | --: | --: | --: |
| as in the first row | 53.4; 37.3 | 13.0 / 71.7 | 29.5 / 103.6 |
| rounds 4.5 ms apart | 33.4; 27.3 | 12.3 / 60.8 | 19.3 / 71.4 |
| **by the pace, 12 ms** | **31.5; 18.4** | 14.5 / 34.2 | 23.1 / 46.0 |

That is 8% more at the leader than with three. The pace stops at 12 ms, which is eight gateways, because every search may wait that long. With four gateways on each
gateway machine the stores' counts were no higher, but searches took 0.7 s. Those machines had twice the packets and half as much CPU again, and I take them to have been saturated.

## Wrong guesses

- I expected the slowest of three replicas to have a worse tail than the third of five. Leaving the leader alone gained more than that lost.
- I took an extra reply to cost one segment. A second small segment in a row also draws a bare acknowledgment, so it costs nearly two.
