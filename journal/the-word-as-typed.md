# The word as typed comes first

A search for "insurer" gave it nothing over "insurance", "Wei He" was searched as "Wei", and forty chunks that matched by their title alone
came before the one that had the word. The index and the CPU of a search were to grow by no more than a tenth.

## Forms

| option | |
| --- | --- |
| Postings for each exact form | By my estimate a fifth more index, and twice the lists in a search. Not built |
| Read the form from the wording, and take points from a chunk that lacks it | **Chosen.** It needs no postings, and the bounds hold, since it only subtracts |

A lone word's other forms keep a fifth. With a half, the first result lacked the word for 28 of 900 words drawn from the sample data, since
a stem that stands often beat it. With a fifth it was 10. The title's form passed for the text's in 3 of those, and the rest were collisions of
the wording's one byte of form. That byte now comes from the word's length and last two letters, with factors that were searched for on
contracts and policies. It confuses 1 of their 9,722 pairs of forms, and 3 of Cranfield's 5,070, where the hash confused 60 and 39. One word of the 900 is left.

Only queries of up to four words do this. In longer ones it gave Cranfield 0.3899 against 0.3906, and they would read wordings that they don't need.

## Names

I first hoped that the wording would do for names too: a chunk loses points if it lacks the query's stop word beside the term. That needs no
capitals, and stays for "wei he". But a quarter of one term's points was too little for "So Yeon Kim", and it missed "He, Wei". So a stop word that is also a name, and
has a capital beside another, is a term. "An He" is still ranked only by its two words, and not by their standing together.

## Titles

nDCG@10, on sets of 225, 106 and 38 questions. The last two are model-labelled, and one question moves policies by up to 0.026.

| a title alone earns, as a share of one occurrence | Cranfield | contracts | policies |
| --- | --- | --- | --- |
| 0.2.0: about 1.4 | 0.3914 | 0.857 | 0.730 |
| the same, with the forms | 0.3900 | 0.856 | 0.706 |
| 0.95 | 0.3900 | 0.849 | 0.695 |
| 0.5 | 0.3900 | 0.830 | 0.693 |
| 0.25 | 0.3900 | 0.803 | 0.683 |
| **0.2 for each word of a short query, and as before in a long one** | 0.3917 | 0.851 | 0.705 |

The middle rows had the coarser postings of [the first attempt](one-normal-form.md#identifiers). A question often names its contract by the title, so
titles must count there. Contracts and policies are lower than in 0.2.0: the forms cost 0.002 and 0.012, and the titles 0.004 on contracts.

## Cost

Timings on the busy machine varied by half, so each search's time is its least of eight or ten passes. Old and new ran alternately.

| µs a search | 0.2.0 | now |
| --- | --- | --- |
| One shard of the typed workload, 500,000 rows | 131, 162, 129 | 168, 136, 137 |
| The same on another machine, as a plain mean, before a lone word's loss was raised | 146, 159, 226 | 185, 173, 209 |
| The first row's queries of one to three words, as their share of it | 50, 61, 49 | 71, 57, 57 |
| 200,000 rows of real clauses, all visible: one word | 111, 114 | **220, 213** |
| Two words | 225, 224 | 327, 305 |
| Three words | 255, 260 | 256, 365 |
| Eight words | 185, 194 | 150, 207 |
| The CPU of a whole cluster with the 8,134 clauses | 4,954, 4,831, 5,570 | 4,880, 4,833, 5,568 |

So the typed workload pays about 5% in the shard by the least times, and 16% by the noisier means, but **one real word costs a shard twice as much.** If the typed form is rare and its stem is common,
every visible row of the stem has its wording read: the slowest such search went from 0.45 to 2.8 ms. A third of that is checksums. Bounds for blocks won't
help it, though a bit for each form among a row's pairs might.

Hybrid search at first lost 30%, since it offers many rows and each now had its wording read. It now estimates their similarities first, and is
within the noise of 0.2.0.

The fault checker works out a lone word's score by a formula of its own, and so it objected at once. It now has the two new shares, and the same tolerance.

## A second look

**Names.** "Wei said he paid" still beat a longer chunk with "Wei He", and "An He" had no neighbours at all. Where capitals or a hyphen show that a stop word belongs
to a name, a word without it now keeps a fifth. Two fifths were too much for "Wei He". Names in small letters keep the weaker rule.

**Long queries.** A title with five of the words, or six Chinese characters, still buried the answer. Now a chunk whose text has none of a long query's words keeps
0.4 of its points. That moves none of the three sets.

**The fall on policies** was two questions, such as "will I be told when the terms of service change". They are sentences that happen to have few terms, so a query of
nine words is now long. The rule was found on the questions that it is measured by, so the figure is no independent evidence for it.

| | Cranfield | contracts | policies |
| --- | --- | --- | --- |
| 0.2.0 | 0.3914 | 0.857 | 0.730 |
| Only the rule for chunks without words, in place of the one for each word | 0.3917 | 0.855 | 0.704 |
| That, and no forms from seven words up | 0.3917 | 0.857 | 0.730 |
| **Both rules for titles, and long from nine words up** | 0.3917 | 0.851 | 0.730 |

The third row scores best, but there a title would again bury the answer to two words, wherever its document's chunks have the other one.

**Cost.** Sorting the promising rows took a quarter of a one-word search even in 0.2.0, since step 2 knows only classes of lengths. A row is now bounded by its own length
first, and by its very posting if there is one term. A row that would lose a tie by its name has no wording read. The two were measured only together.

| µs a search, least of 40 passes, three runs side by side | bytes a row | one word | two | three | eight |
| --- | --: | --- | --- | --- | --- |
| 0.2.0, real clauses | 275 | 90, 114, 125 | 169, 176, 231 | 211, 218, 277 | 168, 169, 220 |
| Before those two (one run, of eight passes, beside 91 for 0.2.0) | 275 | 146 | 260 | 270 | 155 |
| **With them** | 275 | 107, 110, 113 | 222, 230, 241 | 258, 285, 382 | 156, 164, 225 |
| And 128 bits a row for forms, as a mask for a lone term | 291 | 118, 130, 133 | 236, 237, 321 | 276, 276, 294 | 149, 158, 167 |

The bits that I had hoped for gained nothing, not even for the slowest search, and were dropped. So by the least times, one to three real words still cost a shard 19 to 31% more than in 0.2.0.
The typed workload takes 145 to 158 µs against 135 to 138, and the two changes hardly move it. In five noisier pairs of runs it was 5 to 12% slower.

## Forms among the bounds

[Bounds for blocks](bounds-for-blocks.md) did not help the slowest words, as expected: a rare form of a common stem still had every wording read. A form that no row has was worse than I had known, at 32 ms for 200,000 rows.

| option | |
| --- | --- |
| Postings for each form | A new format, and a fifth more index. Not built |
| Lists of blocks for rare forms, derived in memory | About 13 bytes a row by arithmetic, and two passes over wordings that an erasure may change in between. Not built |
| **A bit for each of the 25,600 codes of a wording, for each 512 rows** | 6 bytes a row, and one pass. Where the bit is clear, the term is bounded by what other forms keep |

The 128 bits a row had failed because most of them were set. A bit for 512 rows sounds coarser, but it belongs to one code alone. A lone word with a stop word beside it, as in "may any", had the same trouble, and is now looked up among the pairs.
Pending rows are also finished before they are sorted, so that the losers are neither sorted nor have their rules loaded.

| µs, mean; the slowest. 203,350 rows of real clauses, 400 queries of each kind, least of five passes | one word | two | three | eight | a form that no row has |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 103; 1,317 | 210; 1,792 | 243; 3,077 | 172; 973 | 118; 1,495 |
| with the word as typed | 127; 3,327 | 469; 18,896 | 218; 3,122 | 170; 944 | 5,247; 32,153 |
| and checking once, and bounds | 110; 2,714 | 316; 14,694 | 154; 2,849 | 133; 684 | 4,064; 29,573 |
| and the forms' bits, with finishing first | 69; 363 | 244; 10,242 | 137; 2,701 | 104; 553 | 792; 10,959 |
| **and the pairs** | 76; 461 | 166; 1,699 | 145; 3,146 | 125; 668 | 841; 11,645 |

Each row is one run on a busy machine. The last four have the same sums of scores. So real queries cost less than in 0.2.0, but **a made-up form of a common stem still costs seven times as much** in the mean, and twice in the median.
I take that for codes that collide with another word's, and did not confirm it. Long queries still ignore forms, and `U.S.` still misses `US`: the postings have not changed.
