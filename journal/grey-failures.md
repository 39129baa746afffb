# Nodes that are up, and worse than their peers

## The problem

| fault | what clients saw | `picket status` |
| --- | --- | --- |
| One gateway of two can't reach one shard of two | About half of the results, marked `partial`, for good. `/readyz` was 200 | exit 0 |
| Each sync of the permission store's leader takes 500 ms | Every revocation took 1.3 s, for good, beside two sound followers | exit 0 |
| A gateway can't reach a leader | Nothing, since it writes through a follower | nothing |

No node can judge the first two alone. A shard that is silent may be down for everybody, and a slow sync may be a busy machine or a large write. The remedy
is harmful if all apply it: every gateway leaves the balancer, or the lead goes round and round. So the rule for both is that **a node yields only to a peer
that has been seen to do better, for several rounds**. Rounds are counted and not timed, so a pause is no evidence. A node that sees nothing wrong asks nobody.

## A gateway steps aside

| option | why not |
| --- | --- |
| Not ready whenever a shard is unreached | One dead shard would take every gateway out, and turn partial answers into none |
| Not ready if another gateway reaches that shard | Two gateways that lack different shards would each yield to the other |
| Pass the search on to another gateway | It hides the fault, and adds a second path for a user's identity and the audit trail |
| Refuse searches while aside | A caller with one address would lose the partial answer that it was promised |
| **Not ready if a ready gateway reaches a strict superset of the shards** | Chosen. The order has no cycles, so some gateway stays |

These were argued, not measured. It takes six rounds of 500 ms, and one round without a better peer ends it.

Failing the health check would not have moved our own clients: they check a gateway only after it has failed a call, and a partial answer is no failure.
So each answer carries `Picket-Avoid` meanwhile. A client gets partial answers only to the calls that it had sent before it saw that.

The costs: the gateways that stay take all the load, however few they are. One that is cut off from the other gateways too can't tell, and stays; `status`
fails on it all the same.

## A leader with a slow disk hands over

| option | why not |
| --- | --- |
| A time limit on commits or syncs | It deposes each leader in turn when all disks are slow |
| Compare the times of the log's own syncs | They differ in size and moment, and with no writes a mended disk would never be cleared |
| Every replica syncs a probe every second | Idle clusters would write for ever |
| Fall silent, as a leader does that writes can't reach | Any follower may win, also one as slow, and writes stop for an election |
| **After a slow sync, all replicas sync one block at the same moment; Raft transfers the lead** | Chosen |

A round counts against a replica if it took 50 ms or more, and four times as long as a peer. That adds one to the evidence about that peer, and any other round takes two
away. The verdict begins at eight and lasts until none is left. With one up and one down, the evidence would drift too readily on a disk that stalls by chance.

Ten revocations a second for 30 s, with syncs delayed by `strace`. One run each, all four at once on three cores that were also running tests:

| delay of leader, followers (ms) | median in the first 6 s | after 10 s | longest | the lead | `status` |
| --- | --- | --- | --- | --- | --- |
| 500, 0, 0 | 1,310 ms | 6 to 18 ms | 1.6 s | moved after about 8 s | fails, naming the disk |
| 100, 0, 0 | 280 ms | 5 to 19 ms | 0.65 s | moved after about 8 s | fails, naming the disk |
| 0, 500, 0 | 9 ms | 6 to 19 ms | 0.1 s | stayed | fails, naming the disk |
| 500, 500, 500 | 2,050 ms | 2,050 ms | 2.6 s | stayed | passes |

The transfer is the one that a clean stop makes, but here it may be given up and the leader go on. So the simulation now asks for it at random, of any voter. 1,500 seeds pass.

The costs: a slow disk is noticed only once something is written. Disks that are all slow are not reported, nor is a slow disk of an index node or a gateway.
A disk that syncs one block quickly and large writes slowly is noticed only if the block waits behind them.

## Relayed writes

This is a warning, since the writes succeed. One lost poll sends a write through a follower, so it takes two such writes 3 s apart with no direct one between.
A direct write ends the run only if it is as large, because a wrong MTU lets the small ones through.

## Searches prefer their zone

A replica in another zone counts as a quarter slower than it is, and every flaw, such as silence or staleness, outweighs that. A strict preference would keep
a slow or crowded replica in use. Of three made-up replicas that take 3 ms, on a fake clock, the gateway's own gets:

| traffic | share of the calls |
| --- | --- |
| 5 searches a second | 100% |
| one after another | 81% |
| 40 callers at once | 39% |
| one after another, and the own replica takes 9 ms | 2% |

The 19% that leave are the price of the existing rule that makes an unused replica seem quicker until it is tried again. The effect on real machines is not measured.
