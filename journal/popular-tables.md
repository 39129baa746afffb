# Small tables for what most users see, and why a node was slower than its benchmark

**Problem.** With [five tables](five-tables.md), a call by vector with the library took 730 µs in one process. At full size a search took the index 31 ms, no less than in 0.3.1. The must is 10 ms in the shards' searches, which is 500 µs a call.

## Where the gap was

From the profiles and counters of one reference node, at 700 searches a second, which is about 250 calls:

| | evidence |
| --- | --- |
| **The tables were never ready.** A node made four, in the order that it had before its first poll, and then all five again | `addTable` had 25 to 30% of a core for a minute, which outlasted the warm-up. A call took 1.3 ms meanwhile, as one to three tables do in process |
| **They took the memory of the texts.** Copies are given back from a file's start, where the texts lie, and only searches by words had such parts read ahead | Major faults went from a few a second, in most seconds by words, to 400. Passages took 150 µs a call |
| **Grafts.** Folders were ordered again only at 4,096, so a search met about 2,000. The benchmark had 64 | The plan took 240 µs. In process it went from 125 to 200 with 1,500 grafts |
| The reply | 65 µs |

Small segments' plans were 3%. A sixth of searches had a second round, but a tenth ask for neighbours. Whether a full node gets huge pages was not recorded; in process 97% of the memory had them.

**One real index process showed another cause,** which that node didn't have, since it had been searched by words first. A node that is searched only by vector copied its texts, but not their dictionary at the file's other end.
So each word of each passage cost a block's checksum. On one shard of 1.2M typed rows, with eleven passages a call, they took 690 µs and now take 245, and the index's CPU a search went from 1.94 ms to 1.45 (one run each, side by side).
No benchmark in process had text. A real process of 7.5M plain rows, on two cores with the library and a shard's churn, took 1.45 ms a search while its whole tables were made, and 0.95 after 50 s. It had no guess, being the only shard.

## How I measured

A throwaway harness around `shard.Search`, as before: 7.5M typed rows without text, now with 1,500 grafts, a segment of new versions, and dead rows. Figures are mean µs of thread CPU for a call,
on a Zen 4 at a load of 50 to 100. Variants took turns every 100 searches, in one process or on one core. Only figures in one row compare.

## Result

On a seed that nothing was tuned to, once the tables are made. **In process, on that busy machine, the must is still missed with the library.**

| | before | now |
| --- | --- | --- |
| with the library | 766; 742; 776 | 677; 656; 686 |
| of which staff; managers; auditors (the first run) | 691; 855; 801 | 569; **894**; 757 |
| without | 486; 444 | 449; 407 |
| uniform vectors, with the library | 1,620; 1,737; 1,608 | 1,409; 1,455; 1,347 |
| of which auditors | 2,500; 2,709; 2,506 | **2,661; 2,756; 2,520** |
| seconds until the tables are made, with searches arriving | 29 | 14 |

Against a scan in row order, staff had a recall of 0.994, managers 0.991 and auditors 0.988. The exam's worst kind of question has 0.973 with such tables.
A second exam had copies that differed: five with 5 to 10 popular tables, and one with none. On all six of the tests' corpora, with 120,000 rows, the worst kind had 0.975.

## Each change

**Tables of the popular stripes alone.** The library is a sixth of the rows and most of what is walked, so memory and building time buy six times as much there. With whole tables only, as a trial:

| tables | 1 | 2 | 3 | 4 | 5 | 8 | 14 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| staff, µs | 1,270 | 923 | 801 | 738 | 719 | 630 | 599 |
| tiles walked | 15,442 | 10,555 | 8,729 | 7,545 | 6,882 | 5,080 | 3,973 |
| auditors, µs | 1,992 | 1,237 | 1,021 | 877 | 814 | 660 | 604 |

So a segment now has four whole tables, and up to ten of the popular stripes in the memory of 1.4 more. That is 370 MiB beyond the first, against 348. A search reads their cells whole, without marks. They are made first, and without rests.
Whole tables have no order any more, so none is ever made twice. By itself this took staff from 685 to 600 and the mix from 745 to 683, in separate processes. Managers went from 840 to 968, since they walk two sets of tables; one walk of the whole ones cost them 982.

| the other changes | before | after |
| --- | --: | --: |
| [An outline of the folders, and a copy of moved rows](strays.md), with the library; without | 634; 501 | 566; 462 |
| Making a table, ns a row: bases chosen in bytes, and one more transform in place of a panel's products. It costs the alignment 0.001 | 536 | 314 |
| A filter that keeps a sixteenth or more is left to refusals where its list is very long. Auditors' filtered calls: mean; p99 | 1,847; 6,198 | 1,449; 3,582 |

Two were not timed: texts are read ahead as soon as their copies go, and folders are ordered again once their grafts have cost searches twice what that takes. By arithmetic the second saves 45 µs a call at 1,000 calls a second.

**The tail was filters.** The seven slowest of 4,000 calls all had one. An auditor's range of three years was listed as 70,000 runs, for a walk that read as much either way. Calls take turns on a node, so cheap ones don't wait for these.

## What lost

| option | result |
| --- | --- |
| What few others see first, and then the popular stripes, with no try before both | Staff scored 2,369 rows against 1,901, and read 1,200 more tiles in windows |
| Ending the try at the expected kth score | 747; 736. A tenth fewer tiles were walked, and more streamed |
| The shared walks' cuts in the try | 747; 738, with the same counts |
| A cut of one deviation for eight tables | 747; 758 |
| Raising row order's price when the kth score is lower than expected | 691; 684, and a p99 of 1,936; 1,828. Not worth its code |
| Scanning small segments whole, with no plan, after a wide first one | 612; 603, and 528; 526 |
| Making tables before any search asks | Not built. At full size, searches by words take that memory first |

## Fitted cells again: counted, and not built

These are shares of 1.25M clustered rows that a search must read, for 100 usual questions with a third best score of 0.69. The generator's own topics stand for perfect fitted cells.

| design | rows read |
| --- | --: |
| four random tables; eight | 7.0%; 4.7% |
| only the query's own topic, as 0.1.0 did, which misses asides | 0.7% |
| an exact angular bound for each row, by its own angle to its centre. No order of rows by topic, and no bound for a tile, can skip more | 53% |
| tight rows in fitted cells, and the rest in random tables: rows within 0.85 of their centre, which a bound would rule out | 0.07% are that tight |
| topics within 0.2 of the query in full, and four random tables of the residuals for the rest | 5.8% + 3.3% |
| the same at 0.25; at 0.3 | 2.8% + 5.4%; 1.5% + 8.4% |

The last keeps the promise for every row, since the rest need a higher cosine from their residuals. But what it spares the tables, it reads in fitted cells: 8.2% at best, against 7.0. So more random tables are still the best that I know.

## Wrong guesses

- I expected the engine to be slower on a real node. It was the ramp, and the page cache.
- I expected popular tables to halve a member of staff's call. The walk was only 45% of it.
- Two processes timed side by side showed 4% where turns on one core show 12. One was still making tables.

## At full size

One run each, on the reference cluster with the library and the churn. **The must is missed.** At 1,500 a second a search took the index 21 ms, against 37 before, with a median of 27 ms and a p99 of 136. By three nodes' profiles two thirds of that, or about 14 ms,
is in the shards' searches. A quarter of those is the plan. Passages fell from 12% of a call to 8%. One node had 72% of its memory in huge pages, and its tiles' share of the time was as in process.

At 3,000 the cluster was overloaded, and 3% failed. That run followed one with words, during which the nodes had given all their tables to the postings, so they made them again at the peak, with a quarter of a core.
The popular stripes' tables now stay for an hour without demand, at the cost of up to 127 MB of the texts' copies. That has not been timed. Major faults were still 50 to 200 a second while tables grew.

## What stands in the way

A member of staff reads 17,500 tiles, of which 5,000 are walked, and 2,000 codes. That is 2.4 MB, or 250 µs at the 7 ns a line of that machine, so **the aim of 200 is below the roofline of this design.**
Three fifths of those tiles are streamed: the user's own departments, bundles and fresh segments, too few rows to walk. The plan is 23% of a call, most of it for grafts and levels, and is the same for everybody who shares the library. It is not cached, since each move of a folder makes a new tree.
