# Five lean tables of cells, laid out by what most users see

**Problem.** Where staff see a sixth of the corpus, a search by vector took 20 ms of the shards' CPU at full size. The must is 10 and the aim 4, with
[the same recall for every question](recall-for-every-question.md). The profile of such a node was the scan in row order: the planner hardly ever walked for staff.
This replaces the regions, the directory and the second bit of [near-and-visible](near-and-visible.md).

## How I measured

A throwaway harness around `shard.Search`: one typed shard of 7.5M rows without text, a million claim folders, half of the movable ones moved, and the
typed mix of users, filters, caps and limits. Figures are mean µs of thread CPU for a call, on a Zen 4 at a load of 20 to 190. Variants took turns every 200 searches
in one process, and 768fb053 ran at the same moment in another. Only figures in one row compare. Messages and top-ups are left out.

## Result

Three runs on seeds that nothing was tuned to. That is about half with the library, so **the must is met narrowly if at all, and the aim is missed.**

| | 768fb053 | now |
| --- | --- | --- |
| typed, with the library | 1,536; 1,540; 1,570 | 791; 728; 701 |
| of which staff; managers; auditors; with a filter (the middle run) | 1,533; 2,201; 2,299; 1,321 | 685; 838; 802; 951 |
| typed, without | 605; 566; 581 | 467; 443; 436 |
| of which staff, who see 3% | 429; 400; 405 | 422; 397; 388 |
| uniform vectors, with the library; without (one run) | 2,210; 964 | 1,743; 809 |

`BenchmarkTyped/vector`, with and without `-library`, is the nearest thing in the repository. A table takes 91 MB, and about 1.5 s to make on four idle cores.

## The roofline

Loads alone, in ns a cache line, in 1 GB of huge pages on that machine:

| lines in a piece | 1 | 4 | 16 | 64 | 1,024 |
| --- | --: | --: | --: | --: | --: |
| one piece at a time | 17 | 17 | 13 | 9 to 12 | 4.3 |
| sixteen in turn | 15 | 14 | 11 | 5.3 | 3.3 |

So **a line costs four times as much in a short piece as in a stream.** A library is 17 departments all over the segment, which is 18 rows of each cell for each.
A walk that reads a fifth of the lines then saves nothing, and that is why the tried steps did nothing for such users.

The share of the rows that walks must read, to lose 2 in 100 at the kth score, by arithmetic for 4,096 cells:

| kth score | 1 table | 3 | 5 | 6 |
| --- | --: | --: | --: | --: |
| 0.70 | 14% | 6% | 4.2% | 3.3% |
| 0.56 | about a third | 20% | 15% | |

A member of staff with the library now reads about 15,000 lines in cell order, 6,500 in short runs and bundles, 6,500 streamed, and 4,000 at random for rows and codes.
At those rates that is 290 µs. The shard's plan of 1,600 runs takes 135 more, and the rest is sums and bookkeeping.

## Each change

| change | with the library | without |
| --- | --- | --- |
| *The tried steps:* a readier planner, and three tables with second bits ([patch](five-tables.three-with-halves.patch)). Separate runs | 1,213; **1,292** | 445; 535 |
| Lean tables of 12 bytes a row, in place of 22: one, two, three, five. Row order alone is 1,570 and 651 | 1,402; 1,028; 915; 840 | 557; 480; 458; 432 |
| A narrower cut where there are five: 2.4, 1.9, 1.5, 1.2 deviations, at equal recall | 982; 915; 946; 957. Rows scored: 3,501; 2,619; 2,170; 2,178 | level |
| The stripes that most wide searches read go first in each cell | 892; 754. Tiles: 12,105; 8,295 | level |
| The guess, at the third best document | 840; 754 | 432; 420 |
| A filter that keeps an eighth or more is left to refusals, where the search walks (filtered searches) | 981; 818 | 485; 474 |

What made a table lean, all at once and not timed apart:

- **No second bits.** They cost two lines for each surviving tile, and at these scores a survivor is one row, whose number and code are two lines too.
- **No directory.** Each tile has a mark of two bytes, which says where in the order of stripes it starts. Any number of regions then costs the same, and the order can be anything.
- **No panels at search time.** Five tables' directions would be 1.3 MB to read, as much as the signs. A Walsh-Hadamard transform gives the same products from 8 KB a table.
- **No table of sums for each cell,** which by arithmetic saved 4% of the noise in the usual cell.

The planner used to chain runs that lay within 65,000 rows of each other, so moved claims made one region of the whole segment. It now decides stripe by stripe.

## Recall

Ten rows that beat the kth score by 0.003 are found 98.0 to 99.8 times in 100, with one to five tables and at scores from 0.55 to 0.97.
The exam's worst kind of question had 0.977 on 7.5M clustered rows (auditors' usual ones; asides 0.994, hidden near-duplicates 0.992), and 0.988 on 2.2M learned ones.
`picket bench --chunks 4400000 --shards 4 --library` had 0.987 or more for each kind of user, and broke no promise in 15,318 answers. Its four cores were overloaded, so its times say nothing.
On one shard of 3M rows, where staff's searches are wide too and one of two replicas was paused, the four kinds had 0.993, 0.990, 0.985 and 0.976, and no search failed.
Its p99 was 213 ms in the first half minute, while tables were being made, and 68 later. Revocations were as slow over that run, so I suspect the busy machine, but didn't separate the two.

On 2.2M rows of another seed, with the guess and five tables, auditors' second pages had 0.962 of the rows above the ceiling, and 0.972 once their best documents were withdrawn. With one table both had 0.99.
Most rows above a ceiling are close to it, so **the guess spends the margin**. A top-up had 0.981 or more.

The ceiling was at first the aim at a segment's end. But a row that is found late, between two leaders of a long document, makes one of them, and so lowers the aim after cells have been passed by the higher one.
The shard would then not be asked again. It now reports the highest.

One test was replaced. `TestRecallHoweverCrowdedTheRows` asked for the same ten rows thirty times, so two misses failed it, and they came. Over 150 sets of tables that question lost 1.6% of its rows,
each independently. It now draws fresh tables between those questions, with its limit unchanged.

## What lost

| option | result |
| --- | --- |
| A guess at the last score, as a quantile of recent answers ([patch](five-tables.guess-by-quantile.patch)) | 975 to 930 alone, and nothing beside the guess by rank: 853; 859, and on uniform vectors 2,052; 2,034. Last scores vary more between questions (0.62 to 0.76) than between a shard and the answer (0.05). It also made one's timing depend on others' searches |
| A guess at the second best document | 808 against 853, but by arithmetic 9% of the shards are asked again, against 1% |
| The true last score, given free | 719 against 853. That bounds every better guess, and a pilot |
| For a lone table, a cut of 2.2 deviations and the shared walks' loss | Over eight kinds of question on 3M clustered rows it was 1,418 against 1,460, with 768fb053 at 1,216 |
| 2,048 or 1,024 cells | 949 and 1,027, against 946 |
| Summing while fetching, in place of touching first | 642 to 694, against 603 to 622. With AVX2, 746 against 633 |
| Touching in 8, 16 or 64 streams, in place of 4 | Within the noise, and 64 is worse |
| Planning through folders whose level is too high | 598, against 603 to 622 |
| Leaving filters that keep 1 to 5% to refusals | Twice as slow as listing them |

## Fitted cells: not built

The generator's rows have a cosine of 0.71 with their topic, so their residual is as long as their centre. A row of an unrelated cluster reaches a kth score of 0.70 if its residual has a cosine
of 0.76 to 0.99 with the query. No exact bound rules that out, and the exam's asides are just such rows. **Every row is an aside for some question,** so there is no loose remainder to treat apart.
Random cells within each fitted cluster would keep the promise, and by my arithmetic read 7% of the rows with one table. Five plain tables read 4%. A graph has no bound for a planted row at all.
So I found no design with fitted cells' cost and this recall.

## Wrong guesses

- I expected 200 µs from counting lines at 5 ns. The counts were right, and the price was 12 to 17.
- The first recall tests passed with five tables while walking two, since on a small segment the planner rightly chose fewer. Equal figures for two to five tables gave it away.
- I took rows that crowd round the query for a reason to walk fewer tables, and charged scoring to the walk's budget. On learned vectors auditors were then 1.6 times *slower* than before.
  Only rows that nearly tie are met again in every table, and row order scores as much. The generator would never have shown it.
- Tables first took their memory from copies of postings for good. At full size those fill all that is spare, so now they do so only while wide searches by vector keep coming.

## Against FAISS

On the learned vectors Picket leads FAISS by 1.3 to 2.8 times at equal recall on every kind of question ([the figures](../docs/reference/vector-search.md#against-faiss)).
25M clustered rows were not compared again. With 768fb053's one table, staff, managers and auditors took 404, 2,099 and 3,887 µs there. FAISS took 1,659, 7,566 and 41,671
when tuned for every kind, and 1,067, 1,164 and 634 for usual questions alone, with a worst recall of 0.20 to 0.30.

## What stands in the way

- **Learned vectors gained nothing.** On 2.2M of them an auditor's usual question takes 1,446 µs against 1,265, and a sixth of the rows 529 against 483, without a guess. It scores 25,000 codes, since many rows lie just
  below the kth score. There the second bits paid. The next step is a better estimate for survivors: second bits in one line with the row's number, or a table of sums for each cell again.
- **One table is worse than it was** for auditors, by about a quarter on uniform vectors and by half on learned ones. That is what a replica has after a start or a merge, or without memory.
- **Half of a call is no longer the walk.** The plan, moved claims' short runs and bundles cost a member of staff about 250 µs, and the aim allows 200 in all. Staff who see 3% scan as before.
- Full size was not run.
