# What a backup of 0.3.0 has counts as having left every folder that keeps someone out

## The problem

Release 0.3.0 noted that something had left a folder only in the store's history, which a backup lacks. So a document that had gone from a folder with an end to a shelf
let that user in at its next move in the restored cluster. Two clusters that differ only in which document did so have equal backups, and this was called impossible.
But promise 9 lets Picket close more, if it lists that. The restore only warned, which fixes nothing.

## Options

D is the number of restored things, and F that of the folders with an end or a revocation.

| option | verdict |
| --- | --- |
| Give each thing each such folder as an origin | D × F records. Every document takes the slow path for limits, and a later grant where it lies no longer counts |
| One mark for the cluster, and a departure at every move | No scan. But it never ends, it closes documents that were made later, and a first parent can't be told from that of a document which a feed had left in no folder |
| **Mark each thing, and give it one departure just before its first move** | Chosen: D small records, which go as things move |

The restore freezes the F folders' exclusions as departures of one empty folder, `folder:picket-restored`. So `picket lift` lists them from the start, and a later deletion of the row loses nothing.
A marked thing takes them all as one departure that admits the viewers of its present place. That happens before the request, as for an origin of 0.3.1, so new ids, folders and questions need no rule of their own.
A mark says that this is done. Without it, each later release would mark everything again, and undo the lifts. A replay of older records takes the mark back.

## The cost

Nobody loses what they read. Someone whom a folder's end or revocation named in the backup gains nothing by a move of a restored thing, until one `picket lift` for that row.
If the row named a broad group, that is everyone who would gain. A move by a person with `lift` counts too. A backup with no such row, or of 0.3.1, costs nothing.

With F = 3,000 and one document in each folder, in one run on a busy machine, restore and release took 12.6 s (1.9 s with one such folder), a sync that moved nothing 0.1 s, and one that moved two documents 0.2 s.
A sync that moved all 3,000 was refused after 1.6 s, with nothing written, as more than 128 MiB: each folder that is left gets a departure of its own, with F names.
A shared list of names would end that, but needs a new format.

## Two ways round the marks

Both let the ended viewer in on real processes.

- **An export has no marks.** It has the departures of `folder:picket-restored`, so the importer refuses a file with any of those that its cluster lacks. A backup carries the marks.
  Marking at the import lost: departures are written before rows, so a thing's first parent would use up its mark and admit nobody. Refusing the export itself would stop audits too.
- **Protocol 7 ignores the marks,** and what old logs do can't change. So `restore` and `release` refuse such records until `finalize`. `release` does so before it fences anything.

## What an earlier release restored and released

Such a cluster had no marks after its upgrade, and leaked at the next move. It still has its origin record, with the backup's format, so `finalize` now marks it as a release would.
The test is `TestFinalizeMarksWhatAnEarlierReleaseRestoredAndReleased`; 0.3.0's and 0.3.1's own binaries gave the same result.

This closes more than a restore does: it takes all the things, ends and revocations that are there at the upgrade, later ones too. It doesn't undo what a move opened before `finalize` returned.

## What 0.3.1 stored

A backup that 0.3.1 took of such a cluster has no origin record, so its restore marked nothing. The same gap was in a cluster that was never restored,
if 0.3.0 made the move longer than `history_keep` before its upgrade. Both let the ended viewer in.

Nothing tells such data from honest data. A cluster that 0.3.1 founded and one that it took over from 0.3.0 were given the same rows. Their backups differed
only in times, revisions and random ids, and in the origins that 0.3.1 had read from the history. So one rule replaces the cases: **what an earlier release stored is untraced, as far as the history is gone.**

| option | verdict |
| --- | --- |
| Call it a limit | No. A closing exists that hides nothing at the upgrade |
| Mark a backup of 0.3.1 only if its `versions_used` shows a restore | Ends the script, but not the backup of a cluster whose history had aged out |
| Spare ends that haven't passed yet | They are shed alike, and leak once they pass |
| Spare the things that were made within the kept history | A new folder or id may since have taken an untraced document, and its move would shed the end |
| **Every backup before 0.4.0; in a cluster that was never restored, only the folders with a row older than the kept history** | Chosen. With the whole history, 0.3.1's own rule would give an origin for no other folder, by a move that has been dropped |

So an upgrade in place with its whole history marks nothing. A cluster that 0.4.0 founded must not be marked by an idle `finalize` either, and an interrupted one must be made up for.
So `finalize` notes `EarlierExclusions1` just before it raises the protocol. Earlier releases never read that key.

The cost was counted against the same cluster without marks, so all that is closed here is innocent. In no run did anybody gain, or lose before a move.

| data | documents with a reader kept out | readings lost |
| --- | --: | --: |
| The sample permissions (481 documents, no end), a backup of 0.3.1 restored, 48 documents moved to random folders | 0 | 0 of 28,785 |
| The same, with 20 users' ends on folders; three seeds | 27 to 30 | 0.2 to 0.4% |
| The same, with 4 of the 41 folder grants ended; three seeds | 17 to 38 | 0.2 to 3.2% |
| Each of those upgraded in place, with its history | no marks | |
| The nights of `departures_twin_test.go`, 1,000 new seeds, marked after four nights: one night later | 25 of 3,000 | 1.0% |
| Six nights later, with nothing lifted | 139 of 3,000 | 6.8% |

The two refusals above, of an export and of a sync out of thousands of folders, now reach these clusters too. Until `finalize` has returned, a move is judged as 0.3.1 judges it, and what that opens stays open.

## A move between finalize and release

`finalize` left a cluster on hold to its release, on the guess that nothing moves there. But a hold stops only reads. So if 0.3.1 restored, and a sync came between `finalize` and `release`,
the move met no mark, and the ended viewer read the document: every time, on the real binaries. Now `finalize` marks whenever the cluster takes writes.
A later replay takes the mark back, as it did, and the mark isn't written while one runs. The test is `TestAMoveBetweenFinalizeAndReleaseShedsNoEnd`.

## The leak that was seen once

0.3.1 restored such a backup, this release finalized and released it, and a sync at once moved the document: the ended viewer read it.
That was one run in about 195, on a busy machine, and its data wasn't kept. So each suspect was forced, in a build with delays and a log of every write, while the viewer read without pause. None let him in.

| suspect | how it was tried |
| --- | --- |
| The first `release` doesn't know the protocol yet | Sent straight after the restart, it was refused each time. It asks both stores behind a fence, and no node's memory |
| The leader converts the origins too late | With that step held back, it came before the sync, between the sync's two writes, and not until after. `status --wait` waits for the step, so a script that calls it can't test this |
| The store's caches of keys and prefixes are stale | Pauses of 100 and 300 ms between their clearing and each commit. `isUsed` lasts for one request |
| The mirror shows the parent before the departure | They are one change. Pauses of 0.3 to 1 s in the middle of every change, and of the reload at `finalize` |
| The mirror's random seed | The same rows and move in process, under 10,000 seeds |
| The mark that all is done comes from a run that saw no end | By reading only: the mark's read and the scan both follow a fence, and the scan follows the whole restore |
| The store's filter of keys, and a rehearsed write | By reading only: the filter is whole before the first entry, and a rehearsal ends if a key or prefix that it read changes |

The order above is the only one found that gives this result. It would explain the run if its `release` had not taken effect before the sync, and that can't be checked now.
With the release first, 548 more runs before the fix were clean, five at a time on a busy machine, and so were 109 after it.

**Memory.** Marking first gathered every name, and then a record for each. It now marks each batch of 4,000 as the scan brings it, and reads first which have a mark,
since most documents are in both stores. So its memory doesn't grow with the cluster.

## A person's move, and the chaos run

`picket chaos --upgrade-from` keeps 10 s of history, so `finalize` marked everything, and moves by hand closed what the checker's model opens: 466 observations in one run, and no leak.

| option | verdict |
| --- | --- |
| Spare a person's move | No. The departure stands for an earlier move, which a feed may have made, and a person's move sheds no departure that a thing has |
| Let the checker excuse an answer that is too closed | It would have to know which, or it excuses others |
| Keep the run's whole history | No node would have to load afresh among mixed releases |
| **The company's moves wait from `finalize` until the operator has lifted each folder's rows** | Chosen. The checker is unchanged, and proves that the lifts free everyone. With `--history-keep 1h` moves go on throughout |

I first lifted `folder:picket-restored`, which matches nothing: each row is listed under the folder that had it.
