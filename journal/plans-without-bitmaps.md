# A cheaper plan, and no reach lists

**Problem.** Once postings were checked once and bounded, working out which rows a user may see was about 150 of a call's 350 µs. It reads a few hundred cold lines, all over the heap:
principals' names, their rules, the folders' positions, two bitmaps of a million bits, and each segment's map from folders to rows.

All times are from shared virtual Zen 5 cores, on one shard of 7.5M rows with a million folders.

## Spans in place of bitmaps

Granted and walled folders are now sorted spans, and the rule searches those. They are made only when a plan or a row needs them, so a claim number costs nothing in the shards that lack it.
Filters take 64 runs through each step together. A search by vector now overlooks the odd closed folder, as one by words did. Neither does where folders average 64 rows or more, so a large walled folder is still left out.

`BenchmarkPlan`, both builds at once, three times. Medians in µs, with 1,500 grafts and the heap in small pages. These changes were timed only together.

| | before | after |
| --- | --- | --- |
| a plan by words | 78, 69, 79 | 56, 60, 67 |
| an auditor's | 171, 156, 169 | 70, 71, 81 |
| with a filter | 300, 262, 283 | 271, 198, 243 |
| a plan by vector | 117, 80, 108 | 67, 68, 73 |
| a whole search by vector, for staff | 445, 455, 479 | 355, 374, 429 |

I had predicted 40% for words, and got 13 to 28. The means gained less, and nothing in one run. Following grafts costs much of what the bitmaps did.

`TestASearchTouchesOnlyTheFoldersThatItMaySee` counted the bitmaps' words in use, and allowed five. It now wants exactly two spans.

## Huge pages for the heap

Linux here gives huge pages only on request, and Go doesn't ask. A node now collapses those parts of its heap that are in use, once a minute. Advising the whole heap would be one call, but a first touch
then stalls an allocation for milliseconds (`shard-merges.md`), and freed memory comes back.

In one process, before and after, so not in turn: a whole call by words with a floor took 328 and 342 µs, and then 250, 287, 301, 272 and 271. In another, a plan's median went from 85 to 74, and a search by vector's from 497 to 457.
The first pass took 0.35% of a core for a minute or two, and later ones 0.1%. I didn't time searches beside it, or try a machine whose memory is full, where it may get no pages.

## What is left, and what was not built

The plan is now 25% of a call of about 285 µs: filters 7%, sorting runs 4, turning spans into runs 4, rules and grafts 4, closed folders 2, names 2. The rest was tried by switches in one process, every twenty of 5,000 searches, twice.

| mean µs | all | staff | staff with a filter |
| --- | --- | --- | --- |
| as built | 272, 271 | 226, 222 | 257, 251 |
| filters left to the rule | 306, 299 | 263, 255 | 479, 460 |
| only those that keep over a 32nd of documents | 288, 280 | 239, 233 | 336, 324 |
| only those over a tenth | 274, 266 | 226, 220 | 262, 253 |
| postings bundled by viewer, faked as one run for each principal | 252, 249 | 203, 201 | 232, 227 |

**Bundled postings would gain 8%,** or 0.4 ms a search. The design put their memory at 20 to 60 bytes a row, which is up to 450 MB on a node that already holds 6.8 GB of its 8.6, and erasure would have a second index to reach. I left them.

**Reach lists** keep each principal's runs ready. By the profile they would remove 10% of a call, or 29 µs. The prototype had rules that never change. A real one needs a map from folders to rules, an update of about eight lists for each folder
that moves, rebuilds to drop what was revoked, and a way back for users behind large walls. The rule would also walk five folders for each row that it is asked about. I estimate those at 12 µs by words, and at more than the gain by vector, where
some fifty rows are asked about. That leaves about 0.35 ms a search, so they are not built. This is arithmetic, and no trial.
