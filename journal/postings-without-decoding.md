# Postings without decoding

**Problem.** At full size a typed search cost about 115 ms of the index's CPU, where the peak leaves about 22. A profile of the release had
scoring 52%, reading text for phrases 19%, hybrid search 9% and samples 5%. `postings.md` has the design that this replaces.

## The arithmetic that chose the design

The typed mix sees 13.5M rows on average, because one search in twenty is an auditor's, and has about 0.4 postings a row. That is 5.4M
postings a search. At half a nanosecond each, **reading all of them costs under 3 ms.** So I gave up on skipping, which is where the release
spent its cleverness, and made reading and entering a list cheap. A member of staff has about 500 separate stretches in a shard, most of them one document
long, and the release decoded a block of 128 for each stretch and term.

| option | why not, or why |
| --- | --- |
| Packed blocks, with SIMD bounds (the probe's patch) | 1.4 times, and a block is still decoded for every short run |
| A second copy of the postings, bundled by viewer (the probe's patch) | 1.3 times, for 2 GB that the node hasn't got. Not built. It would take about 70% of staff's stretches away |
| Stripes of 65,536 rows, each with a dictionary | A claim number would cost an auditor 115 look-ups, which may be 115 reads of the disk |
| **Four bits a posting, in three forms that are never decoded** | Chosen. Any row is one or two cache misses away, and a row can be blanked in place |

A byte for each row bounds its score. BM25 depends on the length too, so the byte is worked out for the mean length, and the cut that a
row must reach is looked up by its length, 32 rows at a time.

## Phrases

| option | why not, or why |
| --- | --- |
| Positions in the lists | Phrases are unstemmed and lists are by stem, so each position needs its form too, and a merge must sort data of uneven size |
| One byte a word, for each row | About one row in a hundred that has the words would seem to have the phrase |
| An exact dictionary of words for each file | A merge must recode every word |
| **A hash of two bytes for each word, and one byte for a stop word** | Chosen. A merge copies it. It misleads about once in 100,000 candidates; the gateway sees that in the text, and has the shards read text for that search |

That was not enough. "Common words that stand together only by chance" passed every list, and had each visible row's wording read: 224 ms for an
auditor on one shard. So each row has 512 bits for its pairs of words, stored by bit, as in BitFunnel. They add 64 bytes a row.

## What each change gained

`BenchmarkTyped`: one shard of twenty, 7.5M rows, 4,000 searches, on a virtual Zen 5 that ran nothing else. Mean µs. **One binary gave 724 and 1,366
within three minutes,** as the host's other tenants came and went, so the counts matter more than the times. The first row is from another machine.

| | all | staff, a common phrase | auditor, the same | rows scored exactly | wordings read | rows offered |
| --- | --: | --: | --: | --: | --: | --: |
| the new lists, and wordings (1231062) | 1,494 | 6,687 | 51,684 | 1,684 | 1,016 | 84 |
| pairs (ffc0384), and overlapping the misses of the plan (3e0f1f1) | 965 | 1,838 | 15,608 | 491 | 110 | 84 |
| a batch's best rows first (daa2ca4), and small gaps overlooked (49a4134) | 941, 976 | 1,334 | 13,796 | 620 | 101 | 51 |
| rows scored from the highest bound down, lengths read without a branch (77c4a24) | 724, 1,366 | | | | | |

The last row's own gain is lost in the noise: its medians were 406 and 711, around the 559 of the row before.

| hybrid search | mean µs | vectors read from content |
| --- | --: | --: |
| the release, by the probe's count | | 113 |
| with the engine's estimates for all but the likely hits (1231062) | 2,770 | 13.4 |
| three reads and a ceiling, and a depth that falls with the shards (49a4134) | 1,816 | 4.3 |

## Phrases in the batch

At full size the worst p99s were those of quoted phrases, for auditors. Their profile was scalar loops that dropped rows lacking a required term. Those became
two kernels, `KeepPresent` and `KeepSummed`, and the terms are now required before the pairs. One shard of 4M rows, mean µs, two runs each in turn at a load of 21 to 34:

| | before | after |
| --- | --- | --- |
| auditor, phrase | 3,920; 3,490 | 2,471; 2,757 |
| manager, phrase | 1,359; 1,270 | 1,016; 1,067 |
| auditor, common phrase | 6,620; 6,183 | 5,418; 6,286 |
| every query | 505; 465 | 466; 503 |

So a quarter off ordinary phrases, and nothing that shows in the mean or for phrases of common words, which were the ones I was after.

## What lost, and what I guessed wrong

- **MaxScore gained nothing.** Leaving out of the sums the terms that earn 15%, 30% or 45% of the bar saved 0, 6 and 12% of the work, and the rows to
  look up rose from 620 to 710 and 1,057: 941, 969 and 1,204 µs. I took it out.
- **Another length for the bounds,** a fifth longer or shorter than the mean, changed the rows to look up by −2% and +20%.
- **Overlooking small gaps** was meant to remove most of staff's stretches. It removed none (493, then 492), since groups of 64 rows had already closed
  those gaps. It only shortens the plan. The stretches are the documents that name one of the user's projects.
- **I expected 150 µs for staff, and got 400 to 550.** A posting costs 1.7 ns on these machines and not 0.7, and a cache miss over 100 ns. The profile is
  flat: no function has over 12%, and a search that finds nothing still costs 120 to 200 µs, in turning a million folders into runs.
- **Thread CPU clocks are garbage on this kind of virtual machine.** My first table had negative means.
- **An AVX-512 form** of the two kernels was not written. They are a fifth of the time, and three quarters of that is their first load.

## Standing together

The release kept a byte in each posting for the words that follow it. Without that byte the bonus needs a row's wording, and a bound that allows for it is
30% too high in a long query. nDCG@10, through a cluster:

| | Cranfield | contracts | policies |
| --- | --: | --: | --: |
| the release | 0.394 | 0.839 | 0.719 |
| counts rounded from five up | 0.391 | 0.840 | 0.711 |
| no bonus | 0.389 | 0.846 | 0.708 |
| the bonus only up to four words | 0.388 | 0.847 | 0.715 |
| both, and long queries cut | 0.388 | 0.844 | 0.707 |
| and k1 of 0.9 | 0.389 | 0.854 | 0.726 |
| or twice the title's share | 0.396 | 0.842 | 0.717 |
| **as built,** with both of those | **0.393** | **0.854** | **0.718** |

It gains on one set what it loses on another, so long queries do without. Short ones keep it, since it tells a name from its parts. These sets chose
the last two changes, so the figures are not held out.

## The price

A row of 1 KB takes 600 bytes, where it took 326, and searches touch all of it. So 150M such rows need twenty shards on nodes of 8 GiB.
