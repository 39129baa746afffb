# Prefixes

**The problem.** Postings are found by the hash of a stem, so `subsid*` leads nowhere. A full node has no memory to spare, and a dictionary at the gateway would have forbidden words.

| bytes a row | 60,000 typed chunks | 8,134 real clauses | |
| --- | --: | --: | --- |
| no prefixes | 572 | 284 | |
| a term for each word's first four letters | 750 | 350 | and any longer prefix reads text |
| a term for each of three to eight letters | 1,457 | 594 | |
| **a list of each segment's words** | 598 | 323 | Chosen. It grows with the words, not the rows: 9.5 bytes a row at 700,000 |

Two more were rejected by argument, and not measured.

- **Expanding at the gateway,** by rechecked samples, as for typos. It must keep a few completions, so it isn't exact, and it adds two rounds.
- **Terms that sort by their first letters.** The directory relies on evenly spread hashes, so every plain look-up would pay. And a stem can't say whether "insurance" stood there.

The list never leaves the shard. It may have hidden words, but they lead only to hidden rows, or to rows that are checked for the very form. The number of completions has no limit, since a refusal would count hidden ones.

## Stems

I had guessed that a prefix could simply take its words' terms. But `insura*` would then find "insurer", and only where some document in the segment, hidden or not, has "insurance". That is a leak.
So a prefix *covers* a term only if the stem itself shows that every form has the prefix. Rows of other terms are checked against their wordings, and then their text, and earn as one occurrence.

A prefix has no samples, since that would need tiers of a list that isn't stored. It weighs as the weightiest word does.

## Erasing

The list is plain text, so it can't wait an hour as hashes do. To look up every word at each erasure would read the whole file. Each word instead names one row that has it, and is looked at only when that row goes.
The next row was at first recognised by a code of two bytes alone, so a rare form of a common stem could find a false one and stay on the disk for good. Its text is now read too.

## What it costs

Three runs in turn, on busy cores, of typed chunks:

| | without the list | with it |
| --- | --- | --- |
| postings of one document, µs | 207, 181, 263 | 382, 371, 364 |
| of 20,000 chunks, ms | 221, 324, 260 | 244, 298, 277 |
| merging ten documents, ms | 0.95, 0.99, 1.39 | 1.56, 1.94, 1.62 |
| indexing 2,000 chunks and merging them with 20,000, ms | 61, 59, 77 | 64, 88, 81 |

At first a merge kept its whole list in memory, which ten million different words of scanned text would have made 400 MB. It now writes a 256th at a time.
A search with a prefix does without [bounds](bounds-for-blocks.md), and takes 0.6 bytes a row of scratch memory for each prefix.
