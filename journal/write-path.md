# What a revocation waits for

At full size its acknowledgment had a p99 of 73 ms against an aim of 20, on a network with round trips of 3 ms and long
tails. Syncs there take under a millisecond. I read the path at e76c281 and listed what is serial.

| step | cost | can it go? |
| --- | --- | --- |
| client to gateway, and back at the end | 1 trip | no |
| wait for the next round of the other store's fence | up to 1 trip or the 3 ms gap; 20 ms if the running round is slow | yes, in `fence`: a stamp could begin a round of its own, for more polls |
| the stamp | 1 trip; after 100 ms the write goes unstamped and waits up to 250 ms for its batch | only by giving up promise 3 |
| look up a restricted document that the mirror lacks | 1 trip, rarely | |
| gateway to leader | ½ trip | no |
| leader's sync, before it sends | 1 sync | no: the start-up rule needs it |
| leader to followers, their sync, and back | 1 trip, 1 sync | no |
| waiting for a loop that is in another write's sync | up to 1 sync, at each of four arrivals | with Raft's asynchronous storage; not tried, as syncs are short there |
| outcome to gateway, polls to the replicas, answers back | 1½ trips | **now 1**: the commit to the followers, and their answers |

A write makes no entry in the audit trail, and the store adds no batching delay. The index nodes' follows are off the path:
applying only closes a channel for each. They do cost each store about 60 × 50 calls a second, spread over its replicas.

## Polling ahead

The polls needed the write's revision, so they left after its outcome. Now they leave with the write and name its request
id, and each replica answers as it applies that. The count of messages is the same, and the gateway, the busiest machine, is passed
through once less. The rule is unchanged: `Majority` still compares each answer's point with the outcome's, and an
early answer that falls short is asked for again. So the request id only times an answer, and a replica of the earlier release, which
ignores it, costs one more poll.

I also thought of having the leader reply with the entry's place before it commits. That needs two replies to one call.

Measured with a throwaway benchmark: `store.Client.Write` alone, five replicas in one process on four cores of a busy machine, 500 writes a
second for 8 s. Proxies delayed every read by a sleep of 1.5 ms, which overshoots, and one in 100 by up to 10 ms more. Three alternating runs, in ms:

| | p50 | p99 | CPU, with the proxies |
| --- | --- | --- | --- |
| before, files in memory | 14.7, 14.0, 13.6 | 22.1, 20.7, 21.5 | 4.9, 5.5, 5.9 s |
| after | 11.4, 10.8, 11.2 | 19.0, 18.2, 18.2 | 5.7, 6.6, 5.9 s |
| before, real files | 12.8, 13.7, 13.2 | 20.9, 21.5, 21.4 | 7.3, 9.5, 8.1 s |
| after | 11.1, 11.0, 11.1 | 18.6, 17.0, 21.8 | 8.7, 8.6, 8.4 s |

That is one leg of six. It can't turn 73 ms into 20: four and a half trips are 13.5 ms before any queueing. Not timed at full size.
