# Making counts, sorts and typos cheap

**The problem.** An auditor's count of a phrase took 335 ms on 200,000 chunks, and each of the three kinds is a tenth of all searches. A small cluster hid most of the cost, so I timed
one shard's calls on 2M rows, with its share of twenty shards' limits: `go test ./internal/index/shard -run XXX -bench SearchBox -benchtime 1x -v -rows 2000000 -queries 600 -seed N`.
A full shard has 7.5M.

**The roofline.** A count past 10,000 needs 570 documents of each shard. At about three cache misses each, that is 170 µs, and the plan adds 50. The gateway's 10,001 rechecks, at four misses each, are 4 ms.

| µs a call, mean. Seeds 2, 3 and 4, old and new in turn on three busy cores | before | after | the slowest auditor's, in ms | what changed |
| --- | --- | --- | --- | --- |
| a plain search | 132, 154, 126 | 215, 132, 132 | 5 → 8 | nothing |
| a count | 759, 874, 646 | 261, 258, 291 | 3.3 → 1.4 | triage |
| a count of a phrase | 7,148, 7,602, 9,005 | 1,643, 1,279, 1,532 | 40 → 25 | proofs: 11 chunks are read, and not 203 |
| a sort | 507, 553, 784 | 302, 219, 293 | 19 → 18 | triage, and an estimate |
| a typo's neighbours | 1,380, 1,735, 1,377 | 227, 210, 228 | 0.7 → 0.5 | absent terms are passed over |
| a spelling that is no word | 5,191, 4,799, 4,576 | 10, 9, 13 | **546** → 0.03 | the vocabulary |

Each pair found as many documents. The changes were made on seed 1.

**Triage.** Listings went through the ranked search with no floor, so every matching row was scored and had its wording read. Now the lister sees each row first, and passes over the rest of its document.
By itself that took sorts from 792 to 467 µs. Bounding a sort's stages by the words' postings, and not only by what the user sees, took them to 281.

**The spellings** were the surprise. A typo may ask for eight, one after another, and on a small cluster they cost nothing that I could see.

## Phrases

At full size a shard's text is mostly on disk, and 37 counts of phrases a second would each read up to 11,400 chunks.

| option | verdict |
| --- | --- |
| Trust the wordings | Not exact. The search for a spelling met 28 to 50 false wordings a call |
| Read in parallel | Mends the wait, but by my estimate leaves 3,000 reads a second on each machine. Not built |
| Trust them past 10,000, after reading a sample | Makes "over 10,000" a guess, and leaves the counts just below it. Not built |
| Accept a row if its stem's byte stands no more often than the posting says | By arithmetic it proves half of the rows. Not built |
| **The same with the whole codes of the stem's forms, from the vocabulary** | Chosen: exact, and it proves 95% |

What is still read has a word six times or more, where postings are rounded, or some other word with the code of a form. "third party" is a quarter of those reads, and I did not find out why.

## On twenty shards

400,000 chunks, an auditor, one search at a time, with all 23 nodes on three busy cores. CPU is that of the gateway and all the shards. Old and new gave identical answers for 1,500 searches of seed 1.

| ms, for three seeds | CPU before | after | the slowest of 100, before | after |
| --- | --- | --- | --- | --- |
| plain | 11, 9, 8 | 9, 9, 10 | 16, 11, 11 | 14, 11, 19 |
| a count and two facets | 42, 38, 35 | 21, 22, 26 | 60, 42, 63 | 26, 42, 43 |
| that of a phrase | 164, 198, 146 | 32, 36, 36 | 234, 251, 254 | 66, 68, 86 |
| a sort | 20, 22, 19 | 11, 11, 13 | 28, 39, 49 | 13, 10, 20 |
| a typo | 37, 32, 32 | 21, 20, 26 | 35, 29, 34 | 23, 18, 30 |

## At full size

A first run, at 1,500 a second without churn and with operators in another tenth, missed by far: 3% failed, and a search cost the shards 30 ms where a plain one cost 16. Most failures were one shard's, whose nodes had run short of
memory and let go of postings. Of three nodes' CPU, counts had 15%, sorts 9%, and looking up typos' neighbours 7%. The one chunk in twenty that was still read was 6% by itself, since each came from the disk, one after another.

| on the shard of 2M rows, seed 1, µs | before | after |
| --- | --- | --- |
| Doubtful rows are put off, and read together only if the list stays short: 3.6 reads, and not 11.4 | 1,399, 1,582, 1,360 | 1,068, 1,182, 1,216 |
| The neighbours' buckets are walked side by side | 211, 180, 169 | 125, 113, 122 |
| The ranked search's screen for rare phrases: a sort's p99. Counts gained nothing | 1,702, 1,957, 2,194 | 1,239, 1,453, 1,370 |

**What is left.** A typo is three rounds to every shard, and a count two. The rechecks of a count take about 0.6 µs each, and the mirror can't move meanwhile.
A spelling that exists but is rare still costs the wordings of its stem, unless the user may see the row that the vocabulary names.
