# Restoring without bringing anything back

Its merging has since been [replaced by a replay and a list](catch-up-without-merging.md).

## The problem

`restore-rerun`: a restore took writes while unfinished, and running it again overwrote them. The manual's step 3 told the
operator to repeat later retractions with commands that can't retract. Version numbers were given out twice.

## The gate

A check in the gateway would race with a paused write, so each store has a gate record and refuses clients while it exists.
Every write of the restore expects that gate. This also settles two restores at once, and one that is paused and wakes after the
release. Checking that the cluster is empty and closing the gate is one command, or a write could come between them.

## Catching up: what to copy

| option | what goes wrong |
| --- | --- |
| Replay the old history | It may have aged out, and a stale replica has the same information in its state. Comparing states is simpler and can be repeated |
| Always copy the survivor's permissions | Version 1 is secret, version 2 is redacted, and then everyone is granted. If only the permission store survives, the copy shows version 1 to everyone. Running the command would be worse than not running it |
| Only ever restrict | Safe, but a day's moves would all be taken out of their folders, even when nothing at all was lost |
| **Copy when the stamps prove it safe, and otherwise only restrict** | Two paths. Chosen |

The proof is promise 3's own: the survivor's highest stamp must lie within what is known of the version store, and its last
unstamped write must be covered by a stamp in the other direction.

Restricting is not "apply the removals". Joining a group can close access, and leaving one can open it; a move does both. So a
membership or parent on which the two sides differ is dropped, and the walls and levels that it brought go on its owner. A
property test checks that the result hides all that either side hides. It found a hole in my first version at seed 28:
when a folder moved under a wall *and* a user joined the walled group, each difference was patched alone, and neither patch covered the pair.

A superseded document is withdrawn and listed. Its newer text may survive on an old index disk; fetching it from there is not built.

## A backup beside a retirement

The backup's pin keeps superseded content, but a retired shard hands over only live content. Making the retirement wait for
pins would block it for hours behind a backup, or for ten minutes behind a dead one. Advancing the snapshot in place needs the file
rewritten. The backup simply starts again when content is gone *and* its record has changed. That also covers a pin that ran out.

## What an independent review found in my first catch-up

Seven faults, all from assuming that there is one old history and that nothing has happened in the new cluster.

- Revisions were compared across histories. After the old store had gone back, its later retraction had a *lower* revision than
  the backup, and was skipped. Now each history is applied by itself, and only the backup's own can be copied.
- A deposed leader's long, uncommitted log passed for newer than the backup, and copying it undid a revocation.
- A second run took the new cluster's own grants for ones that the old cluster had revoked. It is now a three-way merge, whose
  base comes from the new cluster's history.
- A grant that came and was revoked after the backup leaves only a pin, and I had ignored pins.

Earlier, `picket chaos` had found that it couldn't open any replica of a store of three: my test used stores of one.

## Lists lack things

An independent check found two more faults at c850a07, and writing their neighbours' tests found the rest. All had one cause: the
catch-up named what it carried, and whatever it didn't name was dropped.

| found by | what was dropped |
| --- | --- |
| `catch-up-drops-folder-wall` | The walls and level of a folder, for a document of which the backup had no fact. "It is visible to nobody already" was true only until the advised reload |
| `catch-up-stuck-on-purge` | Releases, so the purge after one was refused for ever. Holds got the catch-up's date and author |
| reading | A placement by hand, which keeps a feed from choosing another folder; a second source of a wall or suspension, which keeps the first from lifting it; renames' forwards; roots; holds on what the backup lacked; every version kept since the backup |
| reading | A purge's revision came through a restore unchanged, so its receipt waited for a revision that the new cluster might never reach |

The defaults are now the other way round. A backup has every bucket but the cluster's own control records. A document's record
starts as the whole of the later one. Any record without a step of its own is copied (`catchup_others.go`). That paid within the hour:
the marks' pages, the purged-through numbers and the moves arrived from other work, and needed no line here. Sources' histories did, since both
clusters may have added to them. So did a title's check, since it holds
a revision and a seal of the old cluster. No default can know that.

A second property test reloads the feed after the restrictions. Its first form failed at seed 268, where the reload itself raised a folder's
level, and that didn't reach a document that had been left out of the folder. No copy of present walls can cover future ones, and putting the
document in the folder would bring its grants, which is what this path must not do.

| option | what goes wrong |
| --- | --- |
| List what was left out, for the operator to repeat | Done first. A note fixes no leak: `TestLaterWallsReachWhatCatchUpLeftOut` failed at seed 99 |
| Remember the link aside, and copy each later wall to it in the store | The recheck stays as it is, but every write of a wall, level, membership or move gains a search, and an export loses the link |
| **A walls-only link, which the rule itself knows** | Chosen. It is a membership whose grants ended at time 0, and the value has room for that time |

Catch-up's own copying of walls went, with its walks up both trees. It removes our differing links, for which the store keeps their walls, and adds
theirs. A user without such a link costs the recheck one test for each group and folder. The index is told a user's walls-only groups, so its
answers stay full. It takes a walls-only parent for none, since its folder order can't cut grants. Only one parent can bring future walls: the
survivor's, unless a person has chosen ours since the restore. Between two old histories the order is unknown, and the one that is read last wins.

## Holds

| option | what goes wrong |
| --- | --- |
| Repeat them through a gateway, as c850a07 did | New dates and authors; nothing for a document that the backup lacks; and the catch-up's own holds look like the operator's, so an interrupted run can't tell what to release |
| Copy the survivor's records | Drops a hold that was placed in the new cluster, or that a store lost when it went back |
| Never release | Safe, but a purge stays undone, and a change of model brings back ended holds |
| **Add theirs, and release only what is certain** | Chosen |

A release is certain if a purge followed it. Otherwise it needs a majority of one history, and a cluster that doesn't serve yet: holding again for
the same reason writes nothing, so the history can't show it. A purge that a hold of ours blocks is reported, and the run still finishes.

A restriction that is made in the new cluster may name a file that the old one had moved. My first test of each kind passed for all but holds, but only
because the importer recognised the text. With the files rewritten after their move, nothing can. So holds, retractions, expiries, walls, suspensions and
revocations now follow the survivor's own records of moves and renames (`catchup_moves.go`).

Versions that a hold kept after the backup exist only on the old index disks, so the catch-up now reads those for them. It doesn't take newer *live*
text from there, though it could: that text may depend on a revocation that is lost, and its source has it.

## Another model

`model-change`: importing into an empty cluster served purged, retracted and expired files. A restore already carried all of that, and only refused
other vectors. So it now replaces the vectors and nothing else. Content ids stay, so the catch-up is the same.

- **Who calls the endpoint.** The command could, but the key is on the gateways' hosts or in their environment, and so may be the only route out. One call between
  nodes lets a gateway do it.
- **Resuming.** A journal beside the backup would need a writable backup, and would hold vectors of text that may be purged. The new cluster
  is the record: a batch whose documents are stored takes their vectors from the index. Batches are cut at 256 chunks, and one's failure doesn't
  cancel the others, which have been paid for. With a quota that ends after every third call, 2,560 chunks took four runs and 2,560 paid inputs.
- **A cluster that can't embed.** I first meant to refuse it. But people who bring their own vectors would then have no safe way at all, and a chunk without a vector is an
  ordinary state. It goes in, and says so. What is refused is what nothing could find again: a vector without text.
- **Not solved.** A retracted chunk with no words is recognised by its bytes, vector included. Under another model, that chunk is new.
