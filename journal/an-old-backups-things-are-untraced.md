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

## What is left

A cluster that 0.3.1 or an earlier release restored from such a backup, and released, has no marks after its upgrade. `finalize` could mark it, but would then close by every revocation made since.
Its script is `faults/catch-up/backup-restored-by-last-release-forgets-folder.py`.

One leak is unexplained. 0.3.1 restored such a backup, this release finalized and released it, and a sync at once moved the document: the ended viewer read it.
That was one run, on a busy machine, and its data wasn't kept. Over 100 repeats didn't show it, nor did a sync that came before the leader had converted the origins.
