# Saving the mirror, and making it smaller

**Problem.** With 110M documents in 10M folders, a gateway took 114 s to start and 13.6 GB (`BenchmarkManyDocuments`). The start is
184 s of its own CPU and as much again of the stores', so no scan could reach 20 s on four cores.

All figures are from four virtual EPYC cores that the gateway, both stores and the load shared, on a machine with a load average of 70 to 130.

| | first answer after | memory |
| --- | --- | --- |
| before, by a scan | 114 s | 13.6 GB |
| smaller rows, by a scan | 138, 158 s | 7.3, 7.5 GB |
| from the file, as first written | 8.6, 8.7 s | 6.9, 7.0 GB |
| and the slots cleared before they are read | 4.2, 4.4, 4.4, 4.9, 6.2 s | 6.9 to 7.0 GB |
| the same, with the file out of the page cache | 6.9 s | 7.0 GB |

Those restarts followed 110,000 to 300,000 changes. A million, the most that a file is meant to lack, were not timed.
Checks of 100 documents, 200 a second, had a p99 of 15.5 ms in 130 s of which a save took 87, and 15.4 and 18.9 ms with no save. A second run
with a save had 72 ms, but other work of mine was on its cores. Searches were not timed, since no index node ran.

## How to take one state of tables that change

| option | against |
| --- | --- |
| Save the stores' records, and apply them again | That is the 184 s |
| Copy each shard before its first change | 900 writes a second touch all 1,024 in seconds, so memory doubles |
| Save each shard as it is then, and replay from the start of the save | Rows hold the ids of folders and groups, which are counted and reused. Every new kind of fact would have to be argued again |
| **Keep each entry as it was before its first change, and undo those in a copy of the shard** | A map lookup for each change while a save runs |

Only the last was built. `Freeze` now uses it too. It used to copy changed shards again until under 100,000 rows were left, and at this size one shard has more, so
by my reading it would never have ended under steady writes.

## Why the file can be trusted

I first meant to start the saved mirror at its pair and let it catch up. But much of a gateway reads control records from whatever mirror there is, and takes them
to be recent. And one election in the gap holds every later change back until the other store has caught up. So the file only stands in for most of a scan:
`mirror/resume.go` has the argument. It keeps no stamp, credential or hold.

Only the very same binary reads a file. A format number would have to rise with every change in how a record is read, and forgetting that once could keep an old release's
leak alive. The price is a scan at each upgrade.

A restart no longer cures a mirror that a bug or bad memory has spoilt. Deleting the file does.

The planted bug `unchecked-mirror` is caught within 400 seeds of the simulation. Of four faults put by hand into the checkpoint, one passed at first, since a save
rebuilds each shard anyway. `TestACheckpointOutlastsChangesAndReusedIDs` came from that.

## Smaller

| bytes a document, by arithmetic | before | after |
| --- | --: | --: |
| the entry: small numbers in a byte each, and references apart | 56 | 32 |
| slots: up to four fifths full, not half | 16 | 7 |
| the collector's slack: bounded, since the mirror has no pointers | 23 | 2 |
| records that don't fit the entry, for the benchmark's 5% with an expiry | 0 | 3 |

A corpus in which every document expires or has over 255 chunks gains little, and pays a second lookup in each recheck.
A scan costs about a sixth more CPU than before, which I put down to fuller slots and didn't look into.

Half of the first restart was page faults that I hadn't expected. Probing reads a slot before it writes one, so each new page was first mapped to the
zero page and then copied, which interrupts every core. Writing zeros first took reading the file from 6.6 to 2.7 s.

## What else grew

Each store's Raft log held 3.5 GB after 70M documents, for 64 MB of entries. Pebble drops deleted files only if it keeps table statistics, which were off, and only if one
deletion covers the whole file. With statistics one log fell to 150 MB. The other kept 2.9 GB of files that lay across two truncations, until each covered the earlier ones.
