# Repair: spares, and a controller on the version store's leader

## The problem

A cluster served through a zone's loss, and then stayed one failure from stopping until an operator had moved every node by hand.

## Decisions

The rejected options were weighed by argument, and not built.

| question | rejected | why | chosen |
| --- | --- | --- | --- |
| Who controls | A gateway with a lease | A lease is one more election and needs clocks, and would still not exclude a paused holder | The version store's leader. Each step is a compare-and-swap, so two at once are harmless |
| Progress | A record of repairs under way | It can disagree with the nodes | None. A node on a spare that isn't sound yet is the repair under way |
| A spare's certificate | An intermediate CA in the cluster; or a certificate for every name in each bundle | Existing CAs forbid intermediates, and either lets one host be any node | The spare's own name, which the membership resolves |
| The seals' secret | In each spare's bundle | Most spares become index nodes | Another gateway sends it. The API certificate, which passes for the load balancer, is in the bundle, encrypted under that secret |
| A spare that has had a place | Use it again | Its host may have had the secret, and its disk may be the last with something | One place in its life |
| A lost gateway | Retire it, and add another name | A hearing stops waiting for a retired name at once | It keeps its name, and so its trail and its duty to testify |

**Two zones can't be spread.** With spares only in the surviving zones, a repair gives one of them most of the voters. Refusing leaves every store and shard one host
from stopping. Going on means that the crowded zone's loss could take the latest writes, where before it would only have stopped the cluster. A host fails far more often than a second zone, so
the controller goes on, but only while the first zone is wholly silent, and it spreads the voters again when it can. A zone that returns with no spares leaves that warning standing.

**Giving up a witness.** The design's rule was that both stores have served without a break since the gateway was last heard. A new controller can't know that, and the usual case elects one.
Two checks take its place. A store that serves now has ended any hearing, which needed that gateway or a seal. And the spare gives no testimony until it has fenced both stores, which also
covers a power cut just after the controller's check. That hearing then waits for the operator, as it would have.

That was not enough. A hearing that ends by a seal has not heard the gateway, and counts on its return, but a replaced gateway is refused. So a third check wants a running replica of each
store to have answered that gateway's poll. A loss goes unseen only if the store has restarted, so memory is the right place for that, and no format changes. The cost: a gateway that
is dead through a restart of every replica of a store waits for `picket move`.

## What an independent check found

Each was reproduced with real processes, and has a test in `e2e/repair_losses_test.go` or `internal/controller`.

| what was done | what happened | now |
| --- | --- | --- |
| All but a dead gateway went back to a clean stop | It was replaced, and refused on its return. A revoked document was served for good, and `status` passed | The third check above |
| All nodes went back to before a repair, while the spare that had become a gateway ran on | The stores refused its polls, and served a revoked document until a command told them of the repair | A spare's poll is still refused, but what it names is judged first, even if the spare is not listed. Believing its membership would let an index node lie, and a hearing that waited for spares would wait for any dead one |
| Two gateways died, and one had the second copy of the other's trail | That one was replaced, so the last copy could not return | While a trail is missing, no node is given up that is as far from its gateway as copies are kept. Holding up all nodes would let one old gap stop a zone's repair. Voters are spread again only while every gateway is sound |
| A purge followed a repair | The receipt said "Erased from: index-0-0", and the old disk of that name had the text | It names the places that index nodes have left |
| `repair_after` was edited to an hour on every host | `picket settings` showed that, and the controller acted after the recorded 3 s | The controller goes by its host's file, as other settings do |
| `picket chaos` repaired a node behind its proxies | The proxy's port was recorded as used. Later spares got ephemeral ports, and one could not listen | It is left out. The vacated place still has the address by which the controller knew the node |

## Two later finds

**A spare that was a gateway lost its disk in a restart.** The mark that it had fenced both stores was a file on that disk. So it waited for the stores, which waited for it. The mark is now in the membership,
where the spare publishes it before it serves. The controller could have recorded it, but a second later, and a restart in that second would still hang.

**Removed gateways' trails** are surveyed too. Nothing says where such a trail was, so the plain rule is to replace no silent node while one is missing. But `gateway remove --lost` may leave a gap for
as long as history is kept, and that would turn repair off for months. The two copies are kept far apart, so a node now waits only if another silent node is that far from it. One zone's loss never waits.
What remains: a trail that has one copy, in the seconds before it is copied again, isn't protected.

## What failed

- The controller first surveyed a lost gateway's trail itself. Stores may not read trails, so it found no copy and replaced nothing. The first end-to-end run passed only because no response had been anchored yet.
  It now asks a gateway, and the test waits for an anchor. The survey finds a missing chain or end, but not a missing segment in the middle.
- A replaced gateway that restarted learnt the membership, and went looking for its successor's keys. It now leaves first.
- The model missed the planted `repairs-minority` in 1,702 replacements, since it counted a write as kept while any listed disk had it. It now wants a disk that has been up during the round, and sometimes crashes a write's holders.
- Rating every spare for every lost node took 101 to 125 ms a round at 76 nodes. Taking the first that fits, in order of crowding, takes 45 to 58 ms, on a busy machine.

## Checks

`internal/controller` runs two interleaved controllers on 150 seeded histories, with 1,735 replacements. Each planted bug is caught (`go test -tags planted`):

| bug | by | finding |
| --- | --- | --- |
| `repairs-minority`; `repairs-together`; `unchecked-decision` | seed 0 | a lost write; a second empty disk; an undone replacement |
| `forgets-trail`; `forgets-witness`; `seals-on-index-host` | seeds 1; 4; 5 | a lost trail; a witness given up in a hearing; the secret on an index host |
| `replaced-admitted` | `internal/cluster` | two certificates stand for one name |
| `early-testimony` | `e2e/planted_test.go` | the hearing doesn't wait |

The simulation runs the real controller on every replica that believes that it leads, under all its other faults. Its decisions take effect after a delay, and it isn't told when a store lacks a majority.
Only stores' replicas are replaced there. `picket chaos` freezes the node or cuts it off one way, and half of the time freezes the controller near its decision, so that a second one is elected.
`e2e/repair_overlap_test.go` repairs beside a minority, a legal hold, a restore, a new shard and a second host with the spare's bundle. None of those five found a fault.

With real processes: 19 nodes and 8 spares on 4 cores of a machine with a load of 80, 300,000 chunks, 200 searches and 70 changes a second, `repair_after` 5 s, and a zone of 7 nodes lost.
The runs with and without repair alternated. No search failed, and `picket bench` found no wrong answer in any.

| the zone is | whole after | p99 of all searches, ms | of the worst kind | of the worst second |
| --- | --- | --- | --- | --- |
| killed, and not repaired | | 14, 21, 25 | 37, 26, 45 | 39, 71, 54 |
| killed | 19, 19, 21 s | 34, 53, 53 | 35, 61, 76 | 62, 109, 134 |
| frozen, and woken once replaced | 47, 49 s | 22, 49 | 22, 73 | 37, 114 |

So here searches did notice: the p99 more than doubled. The spares loaded and then ran on the cores that served, so this can't tell the cost to their peers from their own work. That needs separate machines.
A frozen zone costs 5 s for each replacement, since every round waits out its timeouts.

## The pace

A spare copied as fast as it could. To see what that does to its peers, I ran one shard of three with 1.5M typed chunks, which is 1.0 GB of segments and 1.2 GB of content. Each index node had two cores of its own, and
the shard got 2,000 searches by words a second, as each does at full size. One replica was killed, and started again empty. One run each, on a quiet machine:

| | whole after | each second's p99 while it copies: mean; worst | afterwards |
| --- | --- | --- | --- |
| as fast as it can | 7 s | 30; 42 ms | 16 ms |
| at 100 MiB a second | 24 s | 21; 25 ms | 16 ms |

An earlier run at full speed had 53 ms for its worst kind of user, against 27 and 22 in these. All files were in the page cache, so a real disk's cost is not in them.

A slower pace with every shard at once would disturb less, since each search visits all shards anyway. But a peer puts off erasing for two minutes at most, and then ends the copy, and 9 GB of segments take 86 s at this pace.

By arithmetic, a zone with 20 index nodes of 20 GB is whole in about 21 minutes: five of silence, about two for the controller's rounds and the stores, and four turns of six nodes, each of 191 s and some seconds of loading.
Thirty minutes need disks and links that keep up 60 MB a second. Ten would need a shorter `repair_after`, and more nodes at once. A gateway's trail is copied again meanwhile, which I didn't time.

## The jobs that gateways race for

Epochs, marking and kept copies stay with the gateways, since moving them would add mechanism. Marking and copying need the seals' secret, the mirror and the index, which the store's leader lacks,
and marking is shared out among gateways on purpose. Closing an epoch is one compare-and-swap, which a purge hurries with a local flag. An elected closer would still need the swap, and a call for the flag.

## A test that asked too much

`TestALostZoneIsRepairedUnderLoad` waited for the other gateway to have every file of the doomed one's trail, and once waited in vain on a busy machine. A gateway that answers late is passed over for any node
in another zone, and a closed chain is never moved back. That is the likely cause; the files were gone. The test now accepts any keeper outside the doomed zone, and still requires the reading after its loss.

## A long run that the rig spoils

`picket chaos --duration 30m --seed 4001 --queries 80 --writes 40 --history-keep 1h`, upgrading from 3d7133f8 to 34192655, went wrong after seven minutes. A spare took the place of a serving copy
while another job removed that copy. The spare exited, as it should, but the rig had never seen it as that node. So it restarted the spare every second, and counted each exit as a crash. That isn't mended:
`supervise` should ask whether the spare is still listed, as it asks whether a node is retired.
