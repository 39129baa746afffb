# Dropping the gates of earlier releases

The refusal of writes until `finalize` has been withdrawn: see [the review](#the-review-no-operator-for-a-revocation).

**Problem.** Release 0.3.1 spoke protocols 5 to 7, and kept every gate that a mixed cluster had ever needed: commands trimmed for
0.3.0's replicas, two formats of `membership.json` and `revoked.json`, a gateway of 0.3.0 vouching for the archive's fence, two ways to score a long
query, and two kinds of page token. One open bug was only about such a cluster. Yet data of every release must open, and a stopped cluster of 0.3.0 has stores at protocol 6.

**The rule.** A binary speaks the last release's protocol and its own. It opens data of any earlier one, and serves reads from it. Its gateways send
no command to a store below `wire.OldestProtocol`, and the refusal names `picket upgrade finalize`, which goes straight to the newest.
Without that refusal a store at 6 would ignore a command's confinement. One check, `requireProtocol`, replaces four.

## Options

These were decided by argument.

| option | why not |
| --- | --- |
| Refuse older data, and upgrade through 0.3.1 | Stopped clusters must open with the new binary alone |
| The store raises itself to 7 when its hearing ends, as 0.2.0's data does | My first plan. A restart that keeps its notes may have no hearing, so the refusal is needed anyway. Loads could move things between that raise and finalize's note of earlier moves. And `mayKeepArchive` knows 0.3.0's archives only by protocol 6, so a gateway could have acknowledged writes past a fence |
| The same, straight to 8 | One restarted replica of an unfinalized 0.3.1 would shut all other nodes out |
| Keep trimming commands | That is the gate |

**Cost.** After a stopped upgrade from 0.3.0, revocations are refused until `finalize`, which needs every node. A rolling upgrade from a 0.3.1 that was never finalized
meets the same refusal at each new gateway. A gateway with an empty disk asks the store before each write, until it has heard from both stores.

**Kept.** The state machines' tests of the protocol, for old logs. The seal's, since 0.2.0's data is at protocol 5 until its first hearing ends. The index can still mark
new postings as old, though no node does: the tests of reading them have no other source.

## The tests' old clusters

A build whose newest protocol is 6 can no longer talk to the rig. `rig.BinaryAt(6)` speaks today's, but founds its stores at 6 and takes writes there, so the tests of 0.3.0's
migrations keep their assertions. The simulation's earlier build now differs only in founding at protocol 7.

## The logs of 0.3.1

A copy of 0.3.1 recorded every entry that its state machines applied, in the tests of the stores, writes, SCIM and the importer, and in some of `e2e`. Of 13,983 logs, each cut at
200 KB, 1,872 are kept: the 357 that each added coverage when taken smallest first, and a random sample. They reach 85% of the statements of both state machines, and replay in 10 s.
Each digest is that of a replay by 0.3.1, made twice.

## Real upgrades

`picket chaos --upgrade-from` with 0.3.1's binary passed at first, and twice failed as other work of this release arrived. The suite had seen neither failure.

- A new gateway put a new field in every permission command. The field had no effect under protocol 7, but a replica of 0.3.1 stops at any field that it doesn't know.
  `rig.BinaryBehind` can't show that, since it has today's messages. `rig.BinaryOfLastFields` now refuses what 0.3.1 would, and a test runs the usual writes against it.
- The rig made every host's bundle with the new build, and a gateway of 0.3.1 can't start from one. The earlier build now makes them, as on a real cluster, and the manual names that limit of going back.

A cluster of 0.3.0 with three replicas of each store was also killed and started with this build. It served reads, refused a revocation with the remedy, and took it after `finalize`.

With both mended, a run with every fault got through the upgrade. It failed minutes later, for a cause that I did not find: just after a gateway had lost its disk, one `WhoSaw` listed five of
its responses with snapshots that the checker didn't accept. In the one that I compared, only the signature differed. The secret had been rotated earlier.

## The review: no operator for a revocation

The refusal failed in the unsafe direction: a cluster went on serving a document, and would not take its revocation. Real stopped clusters were started with `picket up`.
Those of 0.1.1, 0.1.2 and 0.2.0 took writes at once, since their stores rise at the end of their first hearing. That of 0.3.0 refused them.

**The rule now.** A gateway that finds a store below the oldest protocol raises both to it. No promises are needed, since a node that lacks that protocol can't even connect.
The three objections to a raise in the table above were right, and each has an answer in the order of its steps.

| objection | answer |
| --- | --- |
| A restart may have no hearing | The gateway raises, by an ordinary logged write |
| A load could move things before the earlier moves are noted | The permission store rises, the moves are noted, and only then the version store rises. A write that may move something waits for that, and a revocation only for the first step |
| `mayKeepArchive` knows 0.3.0's archives only by their protocol | The gateway first reads the archive's head, and waits until its clearance is stored |

A key that says "moves not yet noted" was the other way to survive a crash between the steps. The version store's protocol says the same, and no backup needs to know of it.
Noting the moves in the raise's own command can't work, since an entry is applied under the protocol from before it.

My first version raised a fenced cluster: the lookout lets a gateway answer once the stores hold the fence themselves. A closed cluster notes no moves, so one that opened again would have
lacked them. It now rises when it opens. A standby rises while it is closed, so that it can follow, and its release notes the moves.

On real data of 0.3.0, stopped or killed, with and without an archive, the first revocation took at most 0.1 s, and a staged document kept its end through the next move.
An unfinalized 0.3.1 took a write at both gateways after each step of a rolling upgrade.

**Left.** A node of a running 0.3.0 that is started once with this binary rewrites `revoked.json`, and 0.3.0 then refuses its directory. Saving the file later didn't help, since other paths save it too.
