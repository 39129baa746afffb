# Catch-up is a replay, or a list

## The problem

[The first catch-up](restore-and-catch-up.md) merged two histories that had both been written to, in 5,261 lines. A restore to a time needs much the same: an old state, and a later one's restrictions.

## The decision

One `replay` writes another cluster's records as they were, for backups, archives, standbys and old disks. It runs only where nobody's work is overwritten, and the result is a closed pair.
Anywhere else, one `lister` compares three states of each key (the backup's, ours and theirs), and lists what a person would repeat.

| for a restore to a time | why not, or why |
| --- | --- |
| Replay only the later changes that close | A move or a membership both opens and closes |
| Restore the latest state, and undo what opened | Holds and purges would be exact. But each undone grant would be pinned against its feed, and catch-up couldn't share it |
| **Restore the time, and apply the list** | Chosen. A document that later gave text away, or had any retracted, stays withdrawn: its old text may have been closed under another id |

## What the old tests found

I kept their histories, and ran them against the list. Each of these was a leak or a loss in my first version.

| what happened | cause |
| --- | --- |
| A user whom the old directory had removed read on, under a name given here | A key that both sides have deleted is in neither scan, so nothing compared it |
| A copy of a renamed, expired file was served | The old id's record didn't say that the file had moved. It now takes theirs, if their permissions are whole. If not, it must not: the import then finds the move, and copies the walls |
| A purge was refused by a hold that had come after it | Holds were applied first |
| An exact replay without index disks erased the only copy of a version that was held later | Such copies are now made from our own index first |
| The later of two folders lost its document | A walls-only parent doesn't displace a person's. All of their links now go in, and come out again, before ours return |

`late-catch-up-misses-moved-file` passed, since the command exited with 1, while its output showed retracted text being served. The design has a written cluster only list. That is safe on hold, where
the release waits. A cluster that serves now gets the list at once, but for the lines that would undo a correction or purge its own text.

A second reader put back the assertions that the new tests had dropped, and one showed a leak that no line named. A file arrived after the backup, and a person revoked its parent. The new cluster imported it
before the catch-up, and went on serving it. The list took differences from the backup, and a parent that came and went is none. Only its pin tells, and pins were read for viewers and members alone. A seeded
comparison then showed the same for a clearance that a feed raised and a person lowered again. The list now reads pins for parents, clearances and restrictions too.

## When the list can't tell

At first a released cluster served while `check` lines waited, and about ten tests had gone from "closed" to "closed or named". That was a leak with a warning.

| option | why not, or why |
| --- | --- |
| Withdraw or suspend what each line names | Not built. The next import puts a withdrawn file back, and the lines for scans, for a lost history and for "any new name" name no bounded set |
| **Put the cluster back on hold** | Chosen. It is one write of the restore's own hold, and `release` already waits for the list |

Every line now costs an outage, so the commonest needless one is gone: that for a file which was only renamed here, and whose retraction, expiry or hold the list carries anyway.
The tests require that reads and `release` are refused while any line is left. They then delete the lines without acting on them, and whatever is open must have been named.

## What it costs

- Two of the seven orders in which both clusters can rename a user lock an unrestricted user out, and provisioning them again doesn't help. In both, their name here is one that the old cluster gave up.
- Where both clusters have moved a file or renamed a user, the merge closed the right things. The list names the move, and a person must act. The cluster serves nothing meanwhile, and nothing checks that the person did act. Scans get one general warning.
- The old cluster's links between documents aren't listed, so a later retraction under an id that only it had doesn't reach the file here.
- After any write, no later text is recovered, and later questions' restrictions are permanent. Restoring again, and catching up first, loses neither.
