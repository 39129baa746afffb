# A shard's search by words waits for memory

**Problem.** At full size the index needed about twice the CPU that the peak leaves it (`words-at-full-size.md`). One shard's benchmark had a flat profile,
so I set out to halve it piece by piece. I got a fifth.

## The roofline

A virtual Zen 5 whose host maps memory in small pages, reading the 4.4 GB of one shard's postings:

| access | ns a cache line |
| --- | --: |
| each depends on the last | 300 to 400 |
| independent and at random; within 500 MB | 19 to 38; 9 to 14 |
| pieces of 1 KB | 8 to 18 |
| one stream, in pieces of 8 KB, with a little work for each line | 8 to 11 |
| four such streams in one loop | 3 to 4 |

Huge pages in the guest were already in use, and anonymous memory was no quicker. A member of staff's search has 900 runs in 3,900 groups of 64 rows, enters windowed
lists 1,600 times, adds 18,000 postings and 5,200 dense groups, and scores 350 rows. That is some 13,000 lines, nearly all cold, so **this layout can't go under
150 to 200 µs for staff,** against 600 at the start. The earlier estimate of 150 had left out that hardly any of it is in sequence.

## Each change by itself

`BenchmarkTyped`'s shard of 7.5M rows, with 10,000 claims moved as in a running cluster. Variants took turns every twenty searches in one process, since two runs differ by 30%.
The machine was busy on other cores. Each figure is the change in the mean of 8,000 to 10,000 searches, and every variant gave the same answers.

| change | all | staff | auditors | kept |
| --- | --: | --: | --: | --- |
| A folder map's pieces lie side by side, so a plan copies them and follows no chain (by profiles of two runs) | | −8% | | yes |
| Windowed postings are found in SIMD and listed, then added in one loop | −2% | −3% | 0 | yes |
| Rows wait for later batches before they are offered; their rules are loaded together | −1%; −1% | 0; −1% | −1%; −1% | yes |
| Four dense lists in one loop | −3% | −2% | −4% | yes |
| One comparison for a group, and a list of the groups that reach the cut | −3% | −1% | −6% | yes |
| Each group's shortest length, so that most lengths aren't read (timed with one length for all groups) | −4% | −3% | −8% | yes |
| No plan for 48 postings or fewer; batches only from rows with postings, if those are few | | claim numbers and names −37%, with the rows above | −44%, likewise | yes |
| **All of them,** both binaries at once | **−21%** (810 to 641 µs) | −20% | −14% | |
| Dropping groups that the terms so far have ruled out (MaxScore by groups) | 0 | 0 | +3% | no |
| Touching every list's lines before adding any | 0 | −1% | +3% | no |
| One dense list as four streams, from the quarters of a batch | +6% | +4% | +11% | no |
| Planning a granted subtree whole, though a quarter of it is closed | +1% | 0 | +4% | no |

The call for samples takes 460 µs, with a p99 of 1.9 ms. Holding its lists against a bitmap of the plan's groups saved 21%, and overlapping its misses 10% more.
It is one call in 21, so I left out the 90 lines.

## The most that two larger designs could gain

I timed each with the work faked away, before building either.

| | all | staff |
| --- | --: | --: |
| Postings bundled by viewer: each project's documents as one run | −9% | −13% |
| A floor from the gateway: the shard's own third best score, known in advance; its best | −17%; −19% | −21%; −23% |
| Both, with MaxScore by groups | −29% | −37% |

The first needs a second index in each segment, which erasure must reach. The second needs a whole search of one shard before the others start, which the widest users' p99 can't afford.

## Wrong guesses

- I blamed mispredicted branches for the 120 ns that entering a windowed list costs. Removing them gained a fifth of that: it is three cache lines and a page walk.
- I suspected that the host forbade loads to pass earlier stores. A test showed that it doesn't.
- I meant to keep each user's plan between searches. But the rule needs the user's marked folders anyway, 700 changes a second would have to be replayed on each plan, and
  after the first change above only a tenth of a search was left to gain.
