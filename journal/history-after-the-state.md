# A replica takes the state first, and the history afterwards

**Problem.** A transfer copied the whole database before the replica voted. With 90 days of history that is hours, against
2.1 hours of kept log, and it happened to any replica that was down for longer than the log lasts: minutes.

**Choice.** The transfer leaves the history out, the state records its gaps, and the replica fills them from any peer,
newest first. It refuses reads of a gap, and is not ready while it has one.

My first plan gave the new generation no history at all. That is wrong: two followers that fall behind in turn would each
throw their copy away, and leave one copy with no disk lost. So the new generation is a checkpoint of the old (hard links),
and the transfer brings the changes of the entries that the log drops. Applying also reads history in one place, for
receipts of protocol 1, so those changes travel with their receipts. A database of its own for the history was not built:
the state has no write-ahead log, so the two couldn't be kept in step through a crash.

`BenchmarkRebuild`, 5M writes, on 32 cores at a load of 100 to 200:

| each change by itself | serves after | whole after | bytes a write | compacted, for 4M writes |
| --- | --- | --- | --- | --- |
| before | 8.8 s | 8.9 s | 37.6 | 418 MB |
| history afterwards | 1.7 s | 16.5 s, under 700 writes a second | 37.6 | 418 MB |
| and its own files, Zstandard level 1 | 1.6 s | 15.2 s | 43.7 | 28 MB |
| level 3 instead (kept) | 1.4 s | 14.8 s | 28.4 | not measured |

I expected level 1 to beat Snappy, and it lost. Level 3 costs a store 10 to 14% more CPU in `BenchmarkLoad`, and up to 4% more
time. The benchmark has no request ids and 50,000 live keys, so the time to serve at full size is that of `BenchmarkTransfer`.
Ninety days are a thousand times what was generated.

**The simulation** reads each partial replica from random revisions. Seed 288 failed at first: two of three disks went back
while the survivor still had a gap, so that history was really gone, and status said so. The model can't learn a log again
without it, so that fault now waits for whole survivors. The loss of one disk doesn't wait.

**A log can hold the last copy.** Seed 765 lost revisions 13 to 18 of the history with one lost disk, which promise 6 covers. A and B had
committed them, and C had fetched a state and not yet its history. A blackout left them in B's log only, unapplied and not known to be committed,
and A's disk was replaced. C led, and B fetched its state. C couldn't send the changes of B's entries, and B dropped its log anyway.
No answer was wrong, and the status named the loss.

| option | against |
| --- | --- |
| Have the simulation spare a disk while any replica has a gap | Falling behind is no fault, and a majority did hold those writes |
| B waits until its source has that history | The source may be waiting for B's |
| **B applies those entries, and fetches the state again** | One more request for a first page, since the lineage is in it |

An entry whose term is the one that the fetched lineage gives for its revision is part of that state, so it is committed. The lineage lists
1,024 terms, so a replica that has missed more elections than that still drops such entries.

**Explain.** `BenchmarkAMonthAgo` with 19M edits takes 140 ms (48 ms with 2.7M), and 11.4 bytes an edit. It reads the same
number of edits at any size. Reads from a cold disk were not measured.
