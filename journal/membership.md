# The membership: copies that merge, and names that keep their votes

## The problem

The membership was a file. Replacing a zone of the reference cluster took 24 moves and a copy of `cluster.json` on 49 hosts, and nothing but an operator
with the CA's key could change it.

## Where it lives

These options were weighed by reading the code and its tests. Only the last was built.

| option | verdict |
| --- | --- |
| One record, which every command changes by compare-and-swap | The commands that matter most run while a store is down: moving an only replica or a lost majority, and `gateway remove --lost` during a hearing. They would need a second path |
| That, with a whole-file version for the second path | An offline move from a stale directory has the highest version, and undoes every repair. So does a store that goes back |
| The newest copy, signed by the CA | The controller has no CA key |
| **A record that merges: a generation for each node and setting, and sets that only grow** | Chosen. One rule covers a stale directory, an old disk, a store that went back and an offline command |

The version store has the record, and the controller changes it only by compare-and-swap. Commands don't write to the store: they send the merged
membership to the nodes, which sync it before they answer, and the controller records it. An operator's generations follow the clock, and the controller adds one, so of a
move and a repair of one node that haven't heard of each other, the move wins.

Three things that the first sketch missed:

- **Addresses differ between hosts** behind proxies, as in every test that cuts links. So a node passes on what it has learnt and not its own file, and the file wins a tie.
  The controller does share its file, since that is the migration. A proxy's address gets out only if that file has a move that the cluster hasn't heard of.
- **Another cluster's disk** would have brought its retirements, which nothing undoes. So a membership lists every CA that its cluster has had, and one from a disk counts only if it shares one.
- **The first release retired nodes without a record.** A merge by union would bring them back from a stale host, so nodes of generation 0 never spread. A shard still comes whole.

A later check found a fourth. With the nodes down, `spare add` in a stale directory chose the name of a spare that had become a gateway, and its new certificate ended that gateway's.
A merge can't tell two uses of one name apart, so commands that give out names now wait for most of the version store's replicas.

A file of format 5 has no generation for each node. It is derived from the revocation that each move or addition left. Commands keep writing format 5 until a node gives them a membership,
which none has before protocol 6. So an old binary can read the file for as long as it may come back.

Index nodes may lie, so only stores, gateways and the operator are believed. Revocations inside a membership are not checked against the CA, as those in `cluster.json` never were.
So a store's or gateway's key can now shut a node out, which took the CA's key before.

## Why not Raft's own changes of membership

The design asked for logged changes with new ids. I kept fixed names and ids: a replacement is a new incarnation of its name, on an empty disk.

| | new ids | the roster of incarnations |
| --- | --- | --- |
| An old or empty disk under its old id, or a clone | Not covered, since nobody knows that a change is due. The contract requires it, so the start-up rule and the roster would stay | The same case as a replacement |
| Fences | They count replies with no leader. Each gateway would need the configuration of the moment, and majorities of both during a change | Unchanged: replies count together only if their rosters name each other |
| A shard's voters | Have no Raft, so they would need a protocol of their own | The same rule as for stores |
| A spare that dies midway | A learner to remove | Nothing to undo |
| New code in the stores | Changes in the log, in transfers, in rosters, notes and seals, and behind the version gate | None |

So new ids would add a second mechanism and remove neither. The replacement is safe for the reason that a move is: the new incarnation serves only once every majority includes a peer that knows it, and
that peer never again agrees with the old one (`replaced-replicas.md`). The simulation and `picket chaos` already replace and wake replicas, and the simulation has `any-life-counts` planted in that rule.

Two irregular uses of Raft served restarts on old disks, so new ids would have removed neither. One is gone: the deprecated `TickQuiesced` only ran out a silent leader's lease, which is what `ForgetLeader` is for.
`forgetProgress` still calls `ApplyConfChange` twice without a log entry, to reset a follower's progress. A logged removal and addition can't replace that, since the old progress would count towards
the commit of the removal itself. A new election would, at the price of one for each restart of a follower. What is lost: a store's size still can't change, and a living replica is replaced without a learner, so the group is one short while the spare catches up.

## Checks

`TestNoOldCopyUndoesAChange` merges copies from seeded lines of changes in any order, against a twin that takes the latest. It catches the planted `last-copy-wins`.
The files of all four releases are taken into the store by `TestTheFileOfEveryReleaseIsTakenIntoTheStore`. By hand, a cluster of 3d7133f8 was rolled forward, had a node moved halfway, went back with one node, was finalized, and then repaired itself.

`TestAReplacedOrRetiredNodeIsRefusedWhateverTheHostsFilesSay` required a warning about hosts that lacked the new file. It now requires that the warning goes with no copying.
