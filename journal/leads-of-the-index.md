# Leads about the index

| lead | verdict |
| --- | --- |
| `kill -9` between a patch's write and its sync, then a purge and a power cut | Mended with [the zeroing of files](zeroing-removed-files.md): a start syncs each file that it checks. `TestAPatchThatARestartFindsIsDurable` shows it. No real power cut was tried |
| A failed erasure may save a segment again from its damaged file | A merge replaces such a segment, and makes damaged long vectors from content: `TestAFailedErasureCopiesNoDamage`. One way was left, since postings were copied with no check afterwards. Mended: `TestNoCopyVouchesForDamage` |
| The race detector reports `errAbandoned` | Real, by reading: a bare Connect error makes its metadata when that is first read, and searches share this one. It now has it from the start: `TestTheErrorOfAbandonedSearchesIsComplete`. The detector was not run |
| `limit` 1,000 with `max_per_document` 1 over tied rows took 5 s | Reproduced, and [mended later](capping-tied-documents.md). In one shard of 1,000 documents with 500 equal chunks each, on a busy machine, it took 2 s by words, 10 s by vector and 29 s by both. Each pass asks for 8,192 hits, and so settles 16 documents. The answers were full, and the search gave way to others, at worst after half a second. Passes of 131,072 hits were tried, with 400 chunks each: a search by vector fell from 8.7 s to 3.2 s, but its time would still grow with the square of the rows, for 16 times the memory. The way out is a cap inside each engine's list of the best |
| A purge's receipt may stay unfinished for good | Not reproduced. Of 181 purges beside kills, pauses, wiped disks and added shards, with a staging epoch of 3 s, 18 took over 70 s, and the longest 111 s. Each of those waited for the nodes of the newest shard. All finished within 12 s of the faults' end |
