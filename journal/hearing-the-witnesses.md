# Hearing the witnesses

At c850a07 a majority that started together listened for 0.6 s, and then served ([going back](going-back.md)). An independent script
put the permission store on older disks and booted the nodes that knew 15 s late. A gateway that had been down served revoked text
meanwhile. No longer wait would do, since a dead witness looks like a late one. The rule came with 17799a2.

## Who is waited for

| option | for | against |
| --- | --- | --- |
| Every node | Only "every node goes back" escapes | One dead index node of 60 needs an operator after each power cut |
| The gateways that the store has on record | No wait for one that never started | The record goes back with the store |
| **Every unretired gateway, and the other store's majority** | A write's own gateway has seen it | A dead gateway needs one command; so does a restart of an only replica while a gateway is down |

The list comes from `cluster.json`, which can go back with its host. So each witness also names the gateways that it knows. Retirements
already spread by gossip, so `gateway remove --lost` needs no store. It did demand that another gateway be ready, which none is then.

The other store knew only its stamps. They have no term, so the empty entry of a new election can make a lost revision look kept, and
they exist only if something was written there since. Its replicas now run the same witness as every other node. They answer from a
file, not from Raft, so two stores that start together can't deadlock. That brought one hazard: a replica given another cluster's
disk would have put the other store on hold. Its points count only if they have the store's origin.

A gateway with an empty disk vouches for nothing, but refusing it would need a command after every lost disk. A majority of each
shard's voters stands in for it. A gateway with an *older* disk looks like one that was down.

## The shards

At first that was the only wait for the shards, so that a lost shard wouldn't stop the whole cluster after a power cut. Two scripts showed the price.
Stores and gateways that had all gone back served until an index node that knew had booted. And a replaced host with both stores and the gateway heard
itself, and acknowledged writes.

| option | for | against |
| --- | --- | --- |
| A booting gateway takes no write until an index node answers | Small | Mends only the replaced host. Any gateway's restart could then block revocations |
| `move` asks the operator to affirm that the host is off | Names the danger | The host boots anyway. Every script that moves a node breaks |
| Half of the shards | A lost shard stops no cluster that has another | A host with one of two shards hears itself again |
| More than half of the shards | Any two such sets meet | The same, with two of three |
| **Every shard's majority, always** | The most witnesses, and one rule less | After a power cut, a lost shard stops all searches until its nodes are started empty |

I chose half first, to keep searches `partial` in that case. An independent check showed both bugs again within minutes, with two shards.

None of these is a proof, since no write waits for an index node. An old cluster that is started only for its trail now needs its index nodes, empty.
A host that is cut off and keeps running, while its nodes are moved with copies of their disks, still acknowledges writes until it reaches any
other node: it holds no hearing. So `move` now [asks for an affirmation](bugs/cut-off-running-host-acknowledges.md) in that case.

## Who holds the hearing

My first plan had each restarted replica hear the witnesses by itself. On paper it failed twice.

- A restarts alone, on an older disk, and sees no majority starting. B then does too. B and C elect C, and A catches up from C and
  serves with it, having heard nobody. So every message now carries the term from which a hearing is due. A replica that lowers its
  minimum log because of a peer that is behind asks for one too.
- Two replicas hear a gateway, which then dies. The third would wait for ever. So the leader holds the hearing and logs its end. That
  also orders it after a fork, so no replica serves the state from before the hold.

A fork ends a hearing too. The store then knows that it went back, and the operator must be able to repeat revocations with a gateway
still dead. A replica that founded the store doesn't count as behind, or a slow third replica would make a first start wait.

The store asks, so that an answer is newer than its restart. A reply from before the loss could still acknowledge a write after its gateway
had answered. The simulation assumes that no call outlasts a store's restart; the product now repeats any poll that was open when it was asked.

## The witness's file

Syncing it before each acknowledgment would add a sync to every revocation, so I didn't. A gateway syncs at once, and then at most every
100 ms; it was a timer of 1 s. Every node syncs as it stops, which it didn't. What a power cut takes from that file matters only if the
store also loses writes that it had synced. I didn't measure the added syncs. An acknowledgment [now waits](leads-of-the-stores.md) for that sync after all.

## The old side

No protocol stops a replaced majority of both stores that wakes cut off. `picket move` overwrote the old address, so nothing could name
it; `cluster.json` now keeps the vacated places until the operator has affirmed them off. The flag takes the hosts' names, so a script
written for one loss can't affirm another. `release` used to accept a loss by itself, which would have skipped the question. Replicas
that move onto older disks go on hold with no `accept-loss`, so `release` refuses then too.

## What the tests showed

- The model now holds every gateway to every acknowledged write, not just its own. 3,000 seeds pass, with 1,202 setbacks.
- With the wait for witnesses taken out, only one seed of 500 failed (390): in a busy run the other gateway has nearly always seen the write.
  So a story stages it. `picket chaos` is as busy, so its late witnesses test recovery more than safety.
- Seed 607 failed for the model's sake. Both serving replicas had gaps in their history, so the model couldn't read as far as an
  acknowledged write. It now checks that write once it can.
- Two end-to-end tests restarted a whole store while a witness was cut off or killed, and now waited. They let it be heard first.
- My own first tests found the loss too early: copying disks needs a restart, and the new term alone is a lost entry that others had seen.
- `picket chaos` passed seed 22 (4 minutes, every fault) and seed 23 (3 minutes of restarts, lost disks and moves, 2 s apart).

## A second restart hid the hearing

Of 4,000 seeds of the simulation, seed 1669 served a store that had gone back, while the gateway that knew was still down. One replica restarted during the hearing, counted as a second
cold start, and asked a hearing of the next term. Each replica kept only the highest such term, and a leader of an earlier one is excused, so the hearing in progress no longer seemed due.
Replicas now keep and pass on every term that has not been heard. CI's 1,000 seeds had never met it.

Of 6,000 seeds after that, seed 5275 left a replica that never caught up, though nothing wrong was served. It was waiting for the revision that its leader had named before the store went back.
It now asks each new leader again.

Seed 1942 put a new store on hold. A replica restarted cleanly during the founding, and two peers' answers were from just before it, so a majority of the disks seemed empty.
A replica normally waits then, and gets newer answers, but the two quick ways of joining skipped that wait. With the proof of a clean stop it now knows that its disk is not a lost one.
With a leader's barrier it waits.
