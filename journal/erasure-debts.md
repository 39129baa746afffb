# A failed erasure is a debt

Three bugs had one shape: an index node failed to erase, or could not yet see some text, and then spoke as if it had none.

## The rule

Whoever owns a file remembers what it owes, and each sweep writes that again. `node.erasureDebt` gathers the failures of content files, segments
and old files, and `picket status` and a purge's receipt read nothing else.

## Options

- **Try again, and no more.** The obvious fix succeeds without writing, in four ways. Vectors are blanked in memory first, and `IsErased` reads memory.
  `erasedInFile` is set before its patch. Postings work out their changes from the mapping, which shows a patch whose sync failed. And `durable.Zero` skips what reads as zeros.
  So each has its own memory: `owedRows`, a reset of `erasedInFile`, `segfile.File.owed`, and `durable.Overwrite`.
- **Only replace the segment by a merge,** as before. That needs room for a second copy, which a disk that is three quarters full lacks.
  A merge still runs where there is room, since it alone mends a file that can never be written.
- **Drop the postings, and make them again.** Searches by words would be partial for minutes, for an error that had passed.
- **One table of byte ranges for the whole node.** Files are renamed, merged and removed, and each such step would have to tell the table. A debt that lives with its file goes with it.

## A put that hangs

It has failed at nothing yet, but no sweep can see it. An empty request through the blob store's writer would wait for it, but would also clear the writer's recorded failure.
Asking the watchdog of hung disks would miss a disk that is merely slow. So the node numbers its puts. A receipt waits for those that had begun when it was first asked,
whatever their documents, since nothing says whose text an uncommitted blob has, and then for a sweep.

## Cost

A put takes a mutex twice, and hashes its ids once more. A receipt that meets a put under way begins its sweep at the next question. Shredding no longer reads the file first.

Putting 20,000 documents twice over on three replicas, beside revocations, and then purging one, in two runs of each on four shared cores:

| | load, s | index nodes' CPU, s | purge, s | a revocation's p99, ms |
| --- | --: | --: | --: | --: |
| 0.4.0 | 4.2, 3.5 | 10.2, 8.9 | 13.2, 15.2 | 22, 18 |
| with debts, and the refusal of late content | 4.1, 3.5 | 10.1, 8.8 | 13.2, 15.1 | 20, 18 |
