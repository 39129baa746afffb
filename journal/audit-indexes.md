# Audit questions about one document

**Problem.** `audit changes doc:X` had the stores read every change in its range. `audit who` read and hashed every file of every trail. It also read the version
store's whole history, once and again for each gateway, to find deleted anchors.

**Choices.**

- The index of history already had each owner's revisions. A log can now skip to those, and asks the store for one change and not a megabyte. Holds, purges and
  anchors that were set back are indexed as topics. Between two of the last a chain's anchors only rise, so the rest needn't be read.
- A gateway indexes which of its trail's finished files name a document or a user. `who` follows the chain through the other files by their first and last hashes,
  and reads those that match, newest first, until its page is full.

`BenchmarkAudit`, in ms, on four busy cores. The past has 3,000 searches and 700 edits a second.

| seconds of past | 25, before | 200, before | 25, after | 200, after |
| --- | --: | --: | --: | --: |
| `changes` | 773 | 380 | 9 | 8 |
| `who`, of a document never shown | 674 | 989 | 14 | 13 |
| `who`, of one that is in every file | 560 | 1,082 | 153 | 422 |

The load on those cores varied severalfold, so the old figures don't show their growth. The new ones need the indexes to have caught up: 45 s after the longer past they
hadn't, and the first two rows were 300 and 461 ms. Ninety days were not generated. A lookup among 100,000 files, which is one gateway's ninety days, takes 97 ms (`BenchmarkFind`).
Listing those files is linear too, and was not timed.

| the trail's index, on paper | against |
| --- | --- |
| A Bloom filter beside each file | 100,000 reads of the disk for a question, and each false match costs 32 MB |
| A key for each showing | 10,000 keys a second through compactions |
| Offsets, so that only entries are read | An entry alone can't be checked against its chain |
| **A key for each file and one of 16,384 buckets, with 24 more bits of each name** | 37 bytes and 14 µs a search, as measured |

**What is lost.** `who` no longer notices an edit in a file that it has no need to read, though its answer is still right. The index is not anchored, so whoever can write a
gateway's disk can hide a showing from it. `--read-all` and `audit verify` use no index.

## The index of history

| `BenchmarkSize`, bytes an edit | before | after |
| --- | --: | --: |
| permissions: Zstandard and larger blocks in the last level | 15.0 | 9.3 |
| versions: also no old records, since Explain needs one and asks the store | 46.2 | 7.8 |
| 90 days of 500 and 200 a second, by arithmetic | 130 GB | 48 GB |

At full size, compacting it took 40 to 48% of each gateway's CPU while it caught up with a load. It did so before Zstandard reached any of it, too. The indexer rests
fifty times as long as it works, but its compactions didn't: every two flushes of 4 MB rewrote a level of 64 MB. `BenchmarkCatchUp` wrote each byte 100 times again, in
206 s of CPU. With sixteen flushes of 16 MB it is 0.7 times, in 13 s. Compactions also rest nineteen times as long as they work.
