# Starting with a majority

**None of this is built yet.** These are the rules that a model check left standing. Today a replica that has crashed waits for all its peers, and a store that
restarts whole waits for every replica and every gateway. So a crash after a zone's loss, or a clean restart with one dead machine, stops all searches.

The design proposed two proofs that a disk has not gone back: a *note* of term and index in a runtime directory, valid within one boot, and a *seal* that a clean stop leaves
with replicas and witnesses. **Neither is safe as it was written.** The seal is really two proofs, one for a replica's vote and one for the store's hearing.

| proof | lets | safe if | cost |
| --- | --- | --- | --- |
| The note | a crashed replica join with 1 of 2 peers, or 2 of 4 | a machine's memory is never restored or cloned unnoticed | A fault that today's rule survives loses writes |
| The replica's seal | a cleanly stopped replica join with 3 of 4 peers | one replica's disk is bad at a time (promise 6) | No gain with three replicas, or with two of five dead |
| The store's seal | a hearing end without a dead gateway | some witness that both broke it and is heard has not gone back | Promise 10 needs a wider exception |

Build the replica's seal first: it assumes nothing new, and sends no new message. The other two each need a decision about the contract.

## The rules

*Vouching.* When a peer's roster takes a new incarnation of a replica, the peer remembers in memory the entry that it replaced, and names it in its answers to the new one. It *vouches* for
that entry, if number and nonce both match. The roster is synced before the answer, as it is today. That is the durable breaking: each peer vouches for an incarnation to one successor only.

### The note

1. It holds the incarnation, the term, the last entry's term and index, and the minimum log (the highest of `minLog` and `rejoined`).
2. Only a replica that has joined writes it: on joining, and after each sync, before any message that follows the sync.
3. A starting replica may join if the note is of this boot, its disk's term is at least the note's, its log holds the note's last entry, and **enough peers to make a majority with it vouch for the note's incarnation**.
4. It joins with its vote spent in the highest term that it has or has heard, and keeps the note's minimum log.
5. A clean stop deletes the note before it saves today's in-memory proof.
6. The note is void if the machine was restored or cloned. A boot id doesn't show that, since it is restored too. The directory must be in memory, and the note bound to a generation
   number that the hypervisor changes. Where there is none, the note isn't used. I didn't find out which platforms let a process read one.

From reading the code, not from the model: the note also needs a checksum, the cluster and the replica's name; the roster and `Doubt`, which the disk must not be behind; and `hearFromTerms`,
which lives only in memory. A replica that can't update its note must delete it or stop. Today's tests for empty and copied disks, and its hearing when a majority starts together, stay.

### The replica's seal

1. A replica that has gone silent, and has reached its minimum log, syncs its own roster entry as its last write. It needs no peer for that, so all can stop at once.
2. A starting replica whose disk has that mark may join once **a majority of its peers, not counting itself**, vouch for that entry. It clears the mark as it joins.

Any incarnation that has joined since is on the rosters of at least 2 of the 4 peers, so one of any 3 refuses. A start that greets its peers and dies before joining spends the seal, or the note, and the next one waits for all.

### The store's seal

1. Only a leader that is serving, with no hearing due, seals. It stops taking writes and commits `Closing`. Once that is committed, the same leader proposes `Sealed`.
2. After `Closing`, no leader serves or takes a write without a hearing, even if nobody stopped.
3. If the log has `Sealed` and no later `Heard`, the hearing needs only a majority of the gateways, of the other store and of each shard. A witness that has seen nothing doesn't count towards those.
   Today's full hearing remains the other way to end it. A point that the log lacks means a fork, as today.
4. After **every** hearing, nothing is served until such majorities have synced the point of its `Heard`. That breaks the seal, and witnesses need no new file. Unlike `awaitSync`, it has no time limit.

Not modelled: the lists of witnesses must be those at the time of the seal, so `Closing` should carry them, and a change to them must first reach the old majorities. With two gateways, a majority is both.

## What was checked

Two breadth-first searches, added to the design's model of the start-up rule. They are not in this repository. Counts are of states up to renaming, and every "holds" is exhaustive within its bounds.

**Replicas.** One replica may crash, stop cleanly, reboot, get an older or empty disk, or be started on a second machine from an image while the first runs on. Its peers may restart intact or stay silent.
The checks are one leader in a term, no committed entry lost and, where marked *exact*, that no proof passes for a replica that has forgotten anything. Unless the row says otherwise there are two terms, one entry, two starts and one fault.

| voters | rules and faults | result | states |
| --- | --- | --- | --- |
| 3 | Today's rule, also with restored and cloned machines | holds | 141,172 |
| 3 | Note and seal, exact | holds | 584,232 |
| 3 | The same; three starts, two faults | holds | 17,976,918 |
| 3 | Note with today's proof of a clean stop, exact; three starts | holds | 5,342,422 |
| 5 | Note and seal, exact | holds | 61,165,131 |
| 5 | The same; one term, three starts | holds | 55,242,938 |
| 5 | Seal alone, exact; restored and cloned machines; one term | holds | 1,051,839 |
| 3; 5 | Note; a restored machine | **fails** in 9; 10 steps | 51,060; 578,024 |
| 3 | Note; a cloned machine | **fails** in 6 steps | 7,767 |
| 3 | Note and seal; both faults void the note (rule 6) | holds | 545,931 |

**Hearings.** The store is one log, which may go back to an image taken at any time, among clean stops and power cuts. Any witness may stay silent. The check is what today's hearing gives:
no write is missing from a store that serves, unless the gateway that acknowledged it has gone back. Unless the row says otherwise there are three gateways and five entries.

| rules and faults | result | states |
| --- | --- | --- |
| Today's hearing; three witnesses go back | holds | 8,308,127 |
| Seal; no witness goes back; seven entries | holds | 10,944,544 |
| Seal; the store goes back twice | holds | 668,077 |
| Seal; three witnesses are emptied | holds | 2,332,820 |
| Seal; one gateway goes back | **fails** in 17 steps | 1,250,127 |
| Seal; a second group of three witnesses; one goes back | unfinished, with no violation | 117,917,136 |
| The same, narrowed: four entries; witnesses sync only to break or acknowledge, and go back only after the store has | holds | 23,168,832 |
| As narrowed; two go back, one in each group | **fails** in 26 steps | 1,479,965 |

An election or a round of replication is one step here, so votes in flight across a restart aren't covered. That is why *exact* is there: a replica that has forgotten nothing makes an ordinary Raft restart.
Also left out: bad disks on two different replicas, the leader's barrier, changes of membership, compaction, torn notes, and the two models together. The simulation has not run any of this.

## Counterexamples that no rule mends

**A restored machine.** A is imaged with its memory. A and B commit a write. A is restored, and its process starts again with a disk and a note that agree. C vouches, since the incarnation is the same.
A and C elect a leader without the write. For them, this is the same as a plain crash of A after B died, in which they must serve. Five voters fail alike, and a clone gives two leaders in six steps.
Today's rule survives both. It already fails if the image brings back a *running* process (five steps), so the note widens a hole that exists. Only rule 6 closes it, by making a restore look like a reboot.

**A sealed image.** Disks are copied during a clean stop, which is when people copy them. Gateways 0 and 1 break the seal, and 1 acknowledges a write. The store and gateway 0 go back, and 1 is down.
Gateways 0 and 2 see an unbroken seal. Today's hearing would wait for gateway 1. A second group of witnesses means one more disk that must go back, and by counting so does each further one. But if all that answer have, it looks exactly like a clean restart with a dead gateway.
So serving in that case and promise 10 as it is worded exclude each other. Its exception would have to cover "after a clean stop, the store goes back together with every witness that broke its seal and is heard".

## Planted bugs

Each was caught. Several are the design's wording, or my own first version.

| bug | what happens | states |
| --- | --- | --- |
| The note has no minimum log, as designed | A replica joins on an empty disk by the full rule, and crashes. Its note now passes that disk, and a committed entry is lost | 125,388 |
| Nobody vouches for the note, as designed | The replica is moved. Its old machine restarts it with a true note, and there are two leaders | 65,246 |
| The vote isn't spent, as designed | A disk from the same term, before the vote, votes again | 18,724 |
| The note is written after the message | A disk from before the vote passes | 6,356 |
| The disk isn't compared with the note | An empty disk passes | 4,104 |
| A clean stop keeps the note | A start by the note misses the proof's holder, who later honours an old disk | 262,834 |
| A bare majority shows the seal, as designed (3; 5 voters) | The sealed image returns, and meets only peers that slept through the last run | 178,198; 8,212,337 |
| Peers answer without changing their rosters (five voters) | Two incarnations run, and there are two leaders | 181,699 |
| A seal below the minimum log (five voters, exact) | An old disk is sealed as a good one | 347,580 |
| Three of four peers, with no seal (exact) | Any old disk passes | 938 |
| The store's seal is one entry | It is in an image, is never committed, and the store serves on without breaking it | 25,317 |
| Sealing while a hearing is due | A clean stop hides a loss | 44,495 |
| Serving before the seal is broken | The image still looks unbroken | 47,453 |
| Breaking only when the log ends in a seal | A power cut between `Heard` and the witnesses' syncs skips it | 128,611 |
| A write after the seal | No witness of it need be heard | 90,608 |
| An empty witness counts | It has forgotten the breaking | 726,156 |
| A short hearing after a power cut | The dead gateway is the only witness | 26,193 |

## The three scripts

I gave the model each script's faults and searched for a state that serves. The scripts themselves still fail, since the product is unchanged.

| script | today's rules | these rules |
| --- | --- | --- |
| `one-crash-after-zone-loss-stops-store` | never commits | commits in 5 steps, by the note. It needs a generation number, or the operator's word that machines are never restored with their memory |
| `clean-restart-waits-for-dead-store-replica` | never commits | commits in 7 steps, by the replica's seal. The model starts one replica; the other three are symmetric |
| `clean-restart-waits-for-dead-gateway` | never serves | serves in 11 steps, by the store's seal |

The last script signals all replicas at once, and the model takes sealing for granted. So a stopping replica must stay in Raft until `Sealed` is committed or a deadline passes. For stops one by one, the replica
whose going would leave no majority asks for the seal first. A seal that isn't made costs only today's wait.

## Wrong guesses

- I began with a seal that the stop hands to its holders. The scripts stop the gateways first and all replicas at once, so nobody is there to take it. Holders need only remember what came *later*, and rosters and witness files already do.
- I expected the roster to catch a restored machine. It does only if another incarnation has started since the image.
- My first store's seal was one entry, and the search found nothing against it, because the model committed every entry at once. I added an uncommitted one, and it failed in nine steps.
- With five voters, my first checks ran through 11 million states without catching a seal below the minimum log. Three peers' logs hide it when elections are one step. *Exact* caught it at once.

## Where each rule goes

Files are in `internal/store/replica` unless a path says otherwise.

| rule | place |
| --- | --- |
| Vouching | `learnOf` in `roster.go` keeps the replaced entry, but not when an incarnation only renumbers itself. `greeting` in `startup.go` sends it |
| Writing the note | After `log.Save` in `drain` (`consensus.go`) and in `join`; after `switchState` (`transfer.go`); and in `saveRoster` and wherever the minimum log or `hearFromTerms` changes, once joined. It comes through `Config`, so that the simulation can restore it |
| Reading the note or the mark | `Open` in `replica.go`, before `openRoster` replaces the old entry |
| Joining by either | Two more cases in `mayJoin`, after `emptyMajority`. `join` spends the vote and restores the minimum log |
| The mark; deleting the note | `goSilent` in `stop.go`, under its test of `reachesMinLog`; a field of the log's header, beside `SaveProof`. Today's proof stays, for three replicas |
| `Closing`, `Sealed` | A stage of `continueStopping` before the handover; `internal/store/state/lineage.go`, beside `HeardTerm`; `hearingDue` |
| The short hearing | `missing` in `hearing.go` |
| Breaking | Between `endHearing` and `catchUp`, with a further entry so that followers know. A store that isn't serving shows no point, so the leader sends it, by a new call beside `MethodTestify` in `internal/node/witness.go` |
