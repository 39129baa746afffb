# The text in memory, in the room of the wordings

**Problem.** At 150M chunks a typed search read the disk six times and spent 0.85 rounds on text alone, a third of its mean. A shard's text is 3.9 GB compressed, and a node
had 0.75 GiB to spare, of which this could take 30 bytes a row. But each row already kept a *wording* of 280 bytes: a hash of each word, for phrases and forms.

## What stands in for what

Counted on 200,000 typed chunks: 164 words a row; 13 have a capital or follow something other than a space; **only 4 are not the commonest word with their hash.**
So the wording nearly is the text already.

| option | bytes added to a row | cost to a search | |
| --- | --: | --- | --- |
| Numbers in a vocabulary by frequency, searched as numbers | about 10, by the probe and arithmetic | a query has only hashes, so each word becomes a set of some 40 numbers, in every test of a wording | not built |
| The same, decoded to a wording through a table | the same | a look-up for each word in a table of megabytes | not built |
| The wording as it is, and corrections beside it | about 50, by arithmetic | none | over the budget |
| **The wording packed, and corrections beside it** | **27** | unpacking, 50 ns a row | built (`index/spelling`) |

A word is a *head* of one byte, and a tail unless its hash is among the segment's 126 commonest. Heads and tails unpack to exactly the old wording, so no line of scoring changed, and no score depends on the
dictionary. The screen for phrases probes the heads without unpacking them. A word's number is its hash and its rank among the segment's words with that hash; a rank above zero costs a byte or two. Words over 15 bytes,
those that a large segment has under five times, and any past a million are spelt in their rows. That bounds a merge's memory, and erases most rare words with their rows.

| bytes a row (`BenchmarkText`) | text | wording | stored now | of which seals and label | added |
| --- | --: | --: | --: | --: | --: |
| typed, 2M rows | 993 | 281 | 304 | 30 | 25, of which the dictionary is 2; at 200,000 rows it is 7 |
| typed, a whole shard of 1M rows | | | | | 27 in all: 622 to 649 |
| the default workload, 300,000 rows | 100 | 32 | 61 | 13 | 30 in all |
| CUAD's clauses | 370 | 102 | 135 | 13 | 33 |
| the same, joined to 1 KB | 1,072 | 283 | 355 | 20 | **73** |

The contracts' dictionary is 0.4 MB, which their 3 MB can't spread, so it is left out. **They miss the budget:** they have four times the capitals and punctuation of the typed workload. I first measured 98 for them. A third of the marks' bytes were runs
of spaces from PDFs, and clauses in capitals took a byte a word, so both got a count. Still to try: an entry that keeps its usual capital ("Party" is 18 marks a KB), and labels without their repeated keys.
With 94 short heads in place of 126, a typed row took 6 bytes more.

## Seals

A seal covered the *compressed* text, and an index node can't seal. So the gateway compresses a winner's text again, and checks that. Compressing on the shards would have halved the bytes, but for six times as many texts.
Every release has had the same version of the compressor, and a test pins its output. If a seal fails all the same, the gateway fetches the stored chunk.

I meant to stop there. Then a run at full size showed that gateways are what limits searches, so new content (format 5) is sealed as its text was written.

| µs to open a passage of 1 KB (`BenchmarkOpenPassage`) | from content | from memory |
| --- | --: | --: |
| sealed compressed: 0.3.1, and whatever a restore seals again | 6.6 | 14.4 |
| sealed expanded | 12.6 | **2.1** |

A typed search opens about 19, so new content saves a gateway 0.09 ms against 0.3.1, and old content costs it 0.15 more. `GetDocument` and backups expand each new chunk once more, to check it.

## Speed

One shard of 1M typed rows, 8,000 calls with a floor, on a busy machine. The first version was not the last, but read rows alike.

| mean µs of a call | all | staff's phrases | staff's common phrases |
| --- | --: | --: | --: |
| wordings, one run | 129 | 121 | 170 |
| packed, first version | 114 | 97 | 141 |
| packed | 105 | 93 | 131 |

The machine's noise is as large as those differences, so read them as "no slower". Unpacking 180 words takes 50 to 90 ns with AVX-512's byte expansion, **and 700 without it.** A call unpacks about 60 rows, so by arithmetic a processor with only AVX2 pays up to 40 µs a call.
A whole text takes 4 µs.

Loading was the hard part. CPU seconds for 1M rows, in the postings alone:

| | building | merging |
| --- | --: | --: |
| wordings | 34.2 | 12.8 |
| first version: merges look up each word, and note a row that has it | 39.2 | 19.6 |
| merges inherit those rows, and look only at buckets whose first word has changed | | 15.3 |
| the builder prefetches its tables, and looks for new prefixes only among words that its census lacked | 39.6 | |

I expected prefetching the census to halve its 5 s. It only moved the time into the prefetch. What paid was the work that the census made needless elsewhere (3.3 s to 0.5), and the same prefetch for terms (5.6 to 4.3).

Then a real cluster of one shard loaded 300,000 typed chunks, three times in turn with a build from before, on a very busy machine.

| | CPU seconds of the index node | of all nodes, mean | searchable after, s |
| --- | --- | --: | --- |
| before | 18.5, 18.0, 18.6 | 43.0 | 23.2, 23.3, 22.3 |
| after | 22.8, 21.6, 21.7 | 47.2 | 26.8, 24.1, 25.2 |
| before, again | 17.6, 16.8, 16.9 | 40.6 | 21.6, 19.1, 18.5 |
| with buffers that double, and pairs hashed straight from packed rows | 20.6, 20.2, 20.3 | 43.8 | 20.3, 19.2, 20.5 |

So a load takes about as long here, but **an index node works 19% more,** and one that is the bottleneck will show that. Of its 68 µs a row, the census takes 5 and merges 4. Each word is looked up three times: for its stem, its term and its spelling.
One table for all three is the next thing to try.

## How much text to send

Sending every candidate's text is 89 texts for ten winners. I logged the scores of 3,730 typed searches on twenty shards, of which a sixth had a pilot, and replayed each rule.

| a shard sends the text of | texts a search, of 1.1 KB | searches with a round for text |
| --- | --: | --: |
| its best 2 chunks, and further ones of their documents (0.3.1) | 46 | 16.2% |
| its best 3, likewise | 57 | 5.0% |
| its best 4 chunks | 52 | 24.6% |
| what beats the pilot's second document; without a pilot, as the second row | 58 | 4.4% |
| its best 2 documents | 52 | 6.8% |
| **its best 3 documents** | **66** | **0.5%** |

**My guess was wrong:** I expected the pilot's scores to be the good guide. Winners come by the document, and that is all there was to it. With `limit` 100, ten documents take 229 texts and miss 2%, where ten chunks took 175 and missed 51%.
So the choice whether to ask for text is gone, with the searches that waited for the disk. Only `context` still takes a round, which is answered from memory too.

## Erasure

A row is blanked as its wording was. Each entry of the dictionary names a row that has its word; when that goes, the word's postings lead to another, or the entry is blanked. Two things were not obvious.

- Postings in the heap were never erased, since they had only hashes and no file. They are now made again without the rows, while small merges wait.
- The twin's test, with an upgrade halfway, found that upgraded postings lacked dead rows whose vectors were not yet erased. A start took that for damage, and made them all again. The upgrade now erases those rows.

The table of short heads is not erased in a file. It has 15-bit hashes of the 126 commonest words of 32,768 rows or more.

A review looked at real processes: three replicas, one restarted and one rebuilt from its peers, with a purge, a retraction, merges and restarts. No file and no mapping of one had the title, the values or the words afterwards.
The Go heap did until the next start, as the manual's limits say of freed memory. A dump can't tell that from a live copy; the tests, which look at what searches can reach, can.

## The upgrade didn't fit the disk

The upgrade first made postings as it does after damage: whole pieces, merged into the result, beside the old file. Nobody had run that at size. At 1.5M typed rows it took 1.33 KB of disk a row, which is 10 GB at 7.5M, and a reference node has 8.
Every node would have refused it for ever, and gone on with the old postings.

But formats 9 and 10 have the same lists. So the pieces now have only rows, and are zeroed and deleted once those are merged. Pairs, lists and the vocabulary then come from the old file (`Merge.TakeListsOf`), less the rows that have died.

| one replica of 1.5M rows, under 200 searches a second, one run each | seconds | disk at the peak | heap, above that of serving |
| --- | --: | --: | --: |
| whole pieces | 128 | +2.0 GB | +0.3 GB |
| **rows only, and the old lists** | **53** | **+1.05 GB** | +0.35 GB |

Without searches four pieces are made at once, which took 43 s and +0.65 GB. The first run was on a busier machine, with writes too, so its time flatters the gain. Dropping the old postings first would have fitted as well, but takes a replica out of
searches by words, and a lone one can't afford that. Postings of format 8 have other lists, and still need the room for whole pieces.

**At full size it then didn't fit the memory.** A reference node keeps its old postings in private memory, which leaves the page cache 1.1 GB. The new rows take about 3 GB in their pieces, and the merge reads them out of order.
So it read 1.1 GB a second from the disk, and had written 0.47 GB of 4.9 after five and a half minutes. The runs above had no limit on memory, and so showed nothing. Now copies leave the page cache two thirds of the postings' size
while the upgrade runs (`leaveToCache`). The one node that I timed then took 172 s. In that run all replicas were made to upgrade at once, and nobody searched, so turns under searches are still untried at this size.

## What still reads content

Documents with a withheld title or value; the text of a sort key that the dictionary has only a hash of; and exact vectors, for near-duplicates and long vectors.
