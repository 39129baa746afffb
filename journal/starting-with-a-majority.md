# Starting with a majority

The note's rules 4 and 5 have since changed: see [stale notes](bugs/return-from-copied-disks-skips-hearing.md) and [clean restarts](bugs/clean-restart-needs-one-certain-peer.md).

## The problem

A replica that had crashed waited for all its peers, and a store that restarted whole waited for every replica and every gateway. So a crash after a zone's loss,
or a clean restart with one dead machine, stopped all searches until an operator acted. Three scripts showed that.

The design proposed two proofs that a disk has not gone back: a *note* of term and index in a runtime directory, valid within one boot, and a *seal* that a clean stop leaves
with replicas and witnesses. A model check showed that **neither is safe as it was written.** The seal is really two proofs, one for a replica's vote and one for the store's hearing.

| proof | lets | script | served after |
| --- | --- | --- | --- |
| The note | a crashed replica join with 1 of 2 peers, or 2 of 4 | `one-crash-after-zone-loss-stops-store` | under 1 s |
| The replica's seal | a cleanly stopped replica join with 3 of 4 peers | `clean-restart-waits-for-dead-store-replica` | 3 s |
| The store's seal, confirmed by notes | a hearing end without a minority of the gateways | `clean-restart-waits-for-dead-gateway` | 4 s |

## What is assumed

1. **A machine's memory is never restored or cloned.** Crashes, power cuts, pauses, partitions and old, empty or copied disks are all survived. The note is voided by another boot id, and by a step
   of over a second between the wall clock and the monotonic one, which a restored machine shows once its clock is set. That is a sign, not a proof: the process may start before the clock is set.
   No generation number of the hypervisor is read, since I found none that a process could read.
2. **One replica's disk is bad at a time,** for no write to be lost. That is promise 6 as it was. With more, a loss is noticed as in 3.
3. **A store that starts on the disks of one clean stop has lost nothing, if most replicas' notes name the incarnations that sealed them.** Any later run from those directories had a majority,
   and so changed one of those notes. A run from copies, on other machines, leaves the notes alone. The witnesses catch that, unless a majority of each group has gone back too.

## The rules

*Vouching.* When a peer's roster takes a new incarnation of a replica, the peer remembers in memory the one that it replaced, and names it in its answers to the new one.
The roster is synced before the answer. That is the durable breaking: each peer vouches for an incarnation to one successor only.

### The note

1. It holds the roster, the term and vote, the last entry's term and index, the minimum log, the doubt, and the terms from which hearings are due.
2. Only a replica that has joined writes it: on joining, and before any message that follows a change. It is one `pwrite` to a tmpfs.
3. A starting replica may join if its disk has all that the note names, and **enough peers to make a majority with it vouch for the note's incarnation**.
4. It has then forgotten nothing. So it keeps the note's minimum log in place of its peers' logs, and asks for no hearing.
5. A clean stop cuts the note down to its incarnation before it saves the proof that peers hold in memory. If it leaves no such proof the note stays, and counts only when a majority is behind, which brings a hearing.

The model spent the vote; the code compares it with the disk's. The in-memory proof stays, since nothing else covers the reboot of one replica while another is down.

### The replica's seal

1. A replica that has gone silent, and has reached its minimum log, syncs its own incarnation as its last word. It needs no peer for that, so all can stop at once. Its roster never changes again.
2. A starting replica whose disk has that mark may join once **a majority of its peers, not counting itself**, vouch for it. It first waits a second for the last peer. Joining changes the roster, which voids the mark.
3. It counts a silent peer as behind, when it decides whether a hearing is due.

Any incarnation that has joined since is on the rosters of at least 2 of the 4 peers, so one of any 3 refuses. A start that greets its peers and dies before joining spends the seal, or the note, and the next one waits for all.

### The store's seal

1. A replica that was serving, with no hearing due, adds two digests to its seal: of its roster, and of the list of witnesses with the term of the last hearing.
2. The store is sealed if the running incarnations of 4 of 5 replicas, or of all of 3, started on equal digests, the second digest is still true, and the notes of a majority confirm their seals.
3. Its hearing then needs only a majority of the gateways, of the other store and of each shard. A witness that has seen nothing doesn't count. A point that the log lacks means a fork, as before.
4. **Every** hearing breaks the seal before it logs `Heard`. Once all testimony has been found in the log, each witness that answered is told to take a committed point of the new term in place of
   the one that it named, and to sync. Majorities must, with no time limit. With two gateways a majority is both, so none of this happens.

Why nothing can follow those disks without a hearing: take the first of the four to join again. By a peer's proof it needed two holders, one of them among the four and not yet sealed, whose roster would then differ.
In any other way it found a majority behind: the note demands that, and any three peers include two of the four. So it jumped the term and asked for a hearing, and the others learn that from it or do the same.

**The model had another form,** with two log entries: `Closing`, after which no leader serves without a hearing, and `Sealed` once that is committed. I didn't build it. It keeps stopping replicas in Raft until the entries commit, and needs
a rule for who asks first when they stop one by one. Worse, with one of three replicas dead, a clean restart of a second would close the store and demand a hearing, which it doesn't need now. The rosters already prove the same
thing. **So rules 1 and 2, and the note's rules 4 and 5, rest on argument and on the simulation, not on the model check.** Rules 3 and 4 are the model's, but that the breaking comes before `Heard`, which saves a second entry.

### What still waits

| case | why |
| --- | --- |
| Two of three replicas, or three of five, after a clean stop **and a reboot** | A may have run on with the absent C, and then gone back to its sealed disk. B slept, and can't tell. That is one bad disk, so going on would break promise 6 |
| The same, with the witnesses' word | A rejoins C by C's proof, with no hearing, so no witness need have synced anything but the gateway that acknowledged, which may be absent. With every gateway heard it could be done, by a hearing *before* joining. That isn't built |
| One more power cut after a zone's loss | The note is gone, and nothing tells the disk from an older one |
| A dead gateway after a power cut | It may be a lost write's only witness |
| A dead gateway after a clean stop and a reboot of most replicas | The same: see below |

## Closing the return to a clean stop

The store's seal first rested on disks alone, and promise 10 had a further exception. With every node that was up set back to one clean stop, and the only gateway that knew better dead,
a revoked document was served. The model's *sealed image*, below, seemed to show that this can't be told from an honest restart with a dead gateway.

That argument counts only data directories. The two runs have the same disks and the same dead gateway, but in one of them a majority of the replicas has joined since, and each wrote its note.
The old code even had the evidence, and threw it away: a note that didn't match the disk counted as no note.

| option | the honest restart | the return | the return, after a reboot |
| --- | --- | --- | --- |
| Disks alone, as before | serves | **leaks** | **leaks** |
| A note of another incarnation voids the seal | serves | waits | **leaks** |
| A mark on disk outside the data directory | serves | waits | **leaks** if the whole volume is restored |
| Inode numbers or birth times of the files | serves | waits, if files were copied | **leaks** with a snapshot of blocks |
| A limit on the time since the stop | serves, if quick | **leaks**, if quick | the same |
| **A majority's notes must confirm the seal** | serves in 5 s | waits | waits |

Only the first and last were built. The cost is that an honest restart with a dead gateway waits for an operator once most replicas have rebooted. No rule can do better: after a reboot onto restored volumes,
every bit that the living machines have is the same in both runs, so they must do the same in both, and one of the two must not serve.

The witnesses' breaking of the seal could now go, for about 100 lines. It stays, because it alone catches a run that kept its notes elsewhere, as one started by hand with another `RUNTIME_DIRECTORY`.

The same reasoning found a second hole. A build of protocol 5 keeps no notes. So a store that crashed, ran that build, and went back to the disks of the crash found its notes true, and asked for no hearing.
A note now says which protocol was in force, and below 6 it spares a majority no hearing.

## In the simulation

Random runs now have notes, which reboots erase and old disks don't; zones that are killed, silent, cut off one way or lossy; clean restarts of a whole store with a late replica and a late gateway; and returns to the disks of such a stop.
Stories aim at one rule each. A bug is planted in each proof:

| bug | random seeds, of 1,000 | story | the checker says |
| --- | --- | --- | --- |
| `unchecked-note`: the log and vote aren't compared | seed 14 | an older disk under a note | durability |
| `unvouched-seal`: any bare majority will do | seed 209 | a sealed disk returns | two leaders; durability |
| `unbroken-seal`: no witness syncs | none | a sealed store returns | going back |
| `sealed-unheard`: a stop during a hearing seals | none | a clean stop follows a loss | going back |
| `unconfirmed-seal`: disks alone will do | not tried | all that are up return to a stop | going back |
| `note-before-rollback`: a note of protocol 5 spares the hearing | not tried | an earlier build follows a note | going back |

The last four need a loss that only the absent gateway has seen, and in random runs the others poll four times a second.

Seeds 1 to 3,000 pass, with 1,248 stores that went back. My first return to a clean stop failed three seeds with two leaders in a term. Each had put a whole store on disks from before
it had a history, which founds a new store. The other setbacks already left that out, and this one now does.

## The model check

It came before the code. "Today" means the rules before this change, and "rule 6" that a restore voids the note.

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
Also left out: bad disks on two different replicas, the leader's barrier, changes of membership, compaction, torn notes, and the two models together.

## Counterexamples that no rule mends

**A restored machine.** A is imaged with its memory. A and B commit a write. A is restored, and its process starts again with a disk and a note that agree. C vouches, since the incarnation is the same.
A and C elect a leader without the write. For them, this is the same as a plain crash of A after B died, in which they must serve. Five voters fail alike, and a clone gives two leaders in six steps.
Today's rule survives both. It already fails if the image brings back a *running* process (five steps), so the note widens a hole that exists. Only rule 6 closes it, by making a restore look like a reboot.

**A sealed image.** Disks are copied during a clean stop, which is when people copy them. Gateways 0 and 1 break the seal, and 1 acknowledges a write. The store and gateway 0 go back, and 1 is down.
Gateways 0 and 2 see an unbroken seal. Today's hearing would wait for gateway 1. A second group of witnesses means one more disk that must go back, and by counting so does each further one. But if all that answer have, it looks exactly like a clean restart with a dead gateway.
So serving in that case and promise 10 as it is worded exclude each other. Its exception would have to cover "after a clean stop, the store goes back together with every witness that broke its seal and is heard".
That conclusion was too strong: it holds only [once the machines have rebooted](#closing-the-return-to-a-clean-stop).

## Bugs planted in the model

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

## Wrong guesses

- I began with a seal that the stop hands to its holders. The scripts stop the gateways first and all replicas at once, so nobody is there to take it. Holders need only remember what came *later*, and rosters and witness files already do.
- I expected the roster to catch a restored machine. It does only if another incarnation has started since the image.
- My first store's seal was one entry, and the search found nothing against it, because the model committed every entry at once. I added an uncommitted one, and it failed in nine steps.
- With five voters, my first checks ran through 11 million states without catching a seal below the minimum log. Three peers' logs hide it when elections are one step. *Exact* caught it at once.

## Tests that changed with the notes' confirmation

`TestAnAbsentWitnessThatReturnsPutsASealedStoreOnHold` required the leak, and became two stories that forbid it. `TestACleanRestartNeedsNeitherEveryReplicaNorEveryGateway` now requires the wait after a reboot of all.
`TestAGatewayThatTheStoresHaveNotHeardKeepsItsPlace` uses an honest restart, and its return to old disks is `TestAReturnToACleanStopWaitsForTheGatewayThatKnowsBetter`.
