# Bounds for blocks of rows

**Problem.** After [checking once](checking-postings-once.md), a call by words to a shard of 7.5M rows took 674 µs, or 525 with a floor. It added up every posting in the user's runs, so a floor pruned next to nothing.
The aim was 250, with the same hits.

**Method.** `BenchmarkTyped`'s shard and 3,000 searches. Variants took turns every fifty searches in one process, on a machine whose other cores were busy, and every answer by words was compared with the one without bounds.
Differences under 4% are noise. The floor is the shard's own third best document, which stands in for a pilot's.

## The roofline

`words-and-memory.md` had 19 to 38 ns for a random cache line. That was the loop and not the memory: with three instructions a line, and four lists at once, it is **4 to 6 ns, and 2 in a stream.** So misses overlap only as far as a loop is short.
A question by a member of staff has 14 terms and 203,000 rows in 927 runs, of which 773 are under 64 rows. That is about 29,000 lines without bounds and 13,000 with them, or 60 µs. It takes seven times that, in loops that
depend on each other and are entered with a few hundred items. The profile is flat, with no function over an eighth.

## How tight a bound can be

Blocks that reach the final bar, if each term's bound in a block were exact:

| rows in a block | 1 | 4 | 8 | 16 | 32 | 64 |
| --- | --: | --: | --: | --: | --: | --: |
| staff, one to three words | 23 | 41 | 59 | 82 | 105 | 118 of 3,675 |
| staff, a question | 5 | 137 | 678 | 1,991 | 2,919 | 2,444 of 3,887 |
| an auditor's question | 5 | 497 | 4,578 | 23,047 | 52,642 | 60,251 of 103,306 |

Any size serves short queries, and questions need eight or fewer. Four would take twice the memory, which a node of 8 GiB lacks. With grades of four bits and sums of one byte, 1,141 blocks are chosen where 678 would do.
The best row of a question earns under a quarter of what its terms could, so MaxScore would still enter 80% of the lists in each 512 rows. That is why it had gained nothing.

## Derived, not stored

Stored bounds would need a new format behind the version gate, a second kind of list to blank in place, and a sixth more disk and copying. Derived ones take **101 bytes a row** with the forms' bits, and about 13 s of one core for 7.5M rows, spread over
40 s after a start, a large merge or a purge. Searches are slower until then, and just as exact. A purge drops the bounds, and waits for their readers, before it counts. A cluster that is never searched by words makes none.

A grade stands for a set of postings and lengths, and not for a score, since each user's samples give another mean length. Hidden rows can raise a block's grade, but that only has it read.

## Each step

| µs a call, mean; p99 | with a floor | without |
| --- | --- | --- |
| no bounds | 537; 5,623 | 674; 6,020 |
| bounds, best blocks first | 404; 3,073 | |
| and refining, the weightiest term first | 392; 2,821 | |
| refining, the cheapest term first | 369; 2,579 | 490; 3,905 |
| a kernel that finds a block's rows, finer low grades and a unit that follows the floor, together (546 without bounds in that run) | 359; 2,371 | 480; 3,651 |
| from there: touching dense lists in a loop of their own | 355 | |
| from there: rounds from 48 blocks by sixteen times, for 24 by six | 350 | |

The prototype's refining was 14% slower than none. It began with the rare terms, which are the dearest to look up. Most chosen blocks are only just over the bar, so any two terms in different rows settle them, and the cheap ones do as well.

| gained nothing | |
| --- | --- |
| Adding all of a window's postings, where a sparse list has few for each stretch | 290 and 298 against 297 |
| A phrase's pairs before its dense terms | 292 against 297 |
| A first round of 12 blocks without a floor | 427 against 422 |
| Refining queries of two or three terms | 297 against 284 without, so it starts at four |

Not built: grades that say which half of a block has the term, for an estimated 20 to 30 µs. Measured earlier and rejected: placing documents by access (staff still touch all twenty shards), filters of terms at the gateway (5% of calls, and the cheapest),
packed postings (199 to 86 bytes a row), and keeping 12 words of a long query (8%, but promise 7 keeps 16).

## What it costs elsewhere

- Where bounds prune nothing, they are extra work. Rounds at first made an auditor's eight phrases three times slower, 25 ms against 8, so a search now gives up on bounds that leave a quarter of the blocks. That still takes 12 ms, and
  **the sixteen commonest words take 9 to 12 ms against 6 to 9.**
- A hybrid search's bar is low. It went from 1,574 to 1,430 µs, but its questions from 2,542 to 2,682.
- The p99 of staff's questions is no better than without bounds, about 1.4 ms. The gain at the tail is the auditors' and managers'.

## The costliest query

A query of stop words scored about a fifth of an auditor's rows, since step 2 allows for a short row as if each term stood once. Such a search now tabulates what each posting earns at each length.
That took it from 214 to 305 ms down to 82 to 125, in separate runs. It is still the costliest of the workload's pastes, ahead of a scrambled phrase at 80 ms. Those are one shard's times, with a limit of 7 or 16.
A made-up form of a word that nearly every row has would take about 400 ms, by scaling up [its time on real text](the-word-as-typed.md#forms-among-the-bounds).

## Where it ended

On searches that nothing was tuned to, in turn with the code before checking once, and with the same hits. The new figures include a cheaper plan and a heap in huge pages, which are worth about 80 µs.

| µs a call | mean | p99 |
| --- | --- | --- |
| before, without a floor | 1,195, 1,237, 1,196 | 9,294, 9,522, 9,230 |
| now, without | 396, 436, 455 | 3,069, 3,051, 3,296 |
| **now, with a floor** | **279, 307, 326** | 2,074, 2,275, 2,583 |

So **the aim of 250 is missed by 12 to 30%,** on a machine that ran the old code 13 to 17% slower than the 1,060 that the aim was set against. Questions are still half of the cost, and refining two fifths of theirs.
Four last tries gained questions 0 to 2% each, and 4% together, and were dropped: ordering terms by their expected yield, a separate touching loop for dense rows, touching three lines around a guess, and no bounds under 8,192 rows.
