# One loop, and fewer rounds

**Problem.** At full size a search by words waited three times for the index, a contractor's five times or more in two cases of five, and a
typo ten times. The index machines were 40% busy, so the wait was rounds. Nobody could say which: the loop existed twice, inside
further loops for synonyms and typos, with five budgets, and nothing counted rounds.

**Method.** An administrator's `profile` now has each stage's serial rounds, and `picket bench --profile` sums them up. No other key may have
it, since a round can tell that hidden chunks matched. The runs below are 20 shards of one replica, 1.8M typed chunks with `--library`, 100 searches a second and a
tenth of the churn, 2,000 to 3,000 searches each. The machine was overloaded, so **only counts are given, and no times.** Staff see about 5,000 chunks of a slice there,
which is near the 4,096 that a slice needs. So a tenth of searches take a third round for samples that they won't take at full size.

## What each change gains

Each row adds to the one above. Rounds are means, and the last column is the share of all searches with five or more.

| | all | contractors | a typo | a stranger's word | p99 | 5 or more |
| --- | --: | --: | --: | --: | --: | --: |
| before | 2.67 | 4.29 | 6.7 | 5.8 | 10 | 6.4% |
| no second fence for a short answer; witnesses share a label | 2.71 | 4.57 | 7.1 | 5.2 | 8 | 7.2% |
| who sees little is remembered, and gets whole samples | 2.58 | 3.30 | 6.6 | 5.0 | 7 | 5.7% |
| the loop, and a typo in two rounds | 2.46 | 2.74 | 4.4 | 3.8 | 5 | 2.3% |
| text for a shard's first three documents; longer lists | **2.24** | **2.59** | **3.9** | **3.4** | **4** | **0.5%** |

The second row saves a wait for the stores, which is no round to the index, and shortens only the longest tail. Its means are within the runs' noise.
In the last row 72% of searches take one or two rounds. A third is mostly `context`, or a user's first search at a gateway.
With `--search-box`, where a tenth have a typo, a count takes 2.8 rounds, a sort 2.0, and the p99 is 5.

## The loop

Package `plan` is a function from the last action and the faults that it found to the next action. The search is a `switch` that carries them out.
Sorting differs only in a `finder`. Synonyms and corrections begin a new `attempt` in the same loop. One budget of twelve replaces the five, and what hidden
chunks can cause is still free. The slow log has the trace, and `rounds_test.go` holds each kind of search to its own.

I first meant `plan` to hold the candidates too, as raft holds its log. But a verdict is made under the mirror's lock from the gate's passages, which nothing else may
copy, so the plan gets only a set of faults. **Two actions still wait inside themselves:** `Count` may list again or take a fence, and `MergeLate` fetches.

## A typo

It took: samples, candidates, text, a survey for each typo, its witnesses, up to eight probes one by one, and the corrected search's samples, candidates and text.

- **The corrected query keeps the typed one's slice.** So the samples of every neighbour come with the survey, from one more call, and the corrected query's are cut from them. The slice was arbitrary anyway.
- **The spelling is guessed.** The corrected search leaves with the fetch of the witnesses. If they lack the form, it is made again. That was rare here, but the bench's words have few inflections: expect more in English.
- Three typos share a survey, and probes go side by side.
- A later page is no longer answered as typed first, and takes two rounds.
- A sorted search has no samples, so it surveyed every shard whenever its page lacked a word. It now asks one slice, beside its listing.

**When to survey.** A user who sees little has samples of everything, so an empty one is a typo for sure, and the survey goes with the candidates: three rounds.
For the others it is a guess. In the full-size corpus, 9% of typed searches have a word that 75,000 random chunks lack, and only one in twenty has a typo or a stranger's word.

| `surveysOnSuspicion` | typos in up to 3 rounds | typos' mean | all searches' p99 |
| --- | --: | --: | --: |
| off | 16% | 3.9 | 4 |
| on | 57% | 3.6 | 4 |

On, each of those 9% makes 21 more calls, and waits for them. At full size the gateways' packets are the limit, so it was off. It is now [on](surveys-on-suspicion.md).

I did not let shards say which spellings they have. A vocabulary has hidden words, and the saved round would tell of them.

## Text, and lists that were cut off

With text in memory I expected the round for it to be gone. It stayed in 17% of searches: of twenty shards one often has a third winner,
and the chunks of two documents that share a name alternate.

| a shard sends text for | searches that fetch, without `context` | that top up | KB of replies, relative |
| --- | --: | --: | --: |
| two chunks and their kin | 17% | 5.9% | 1 |
| two documents, and lists of 11 with or without a floor | 7% | 1.2% | 1.19 |
| **three documents** | **0.5%** | 0.4% | 1.38 |

A round took a loaded gateway at full size about 20 ms, so I took the bytes. `mostPerWinner` = 4 gives the middle row.

## Checks

- **Twins.** `twins_test.go` holds each answer, beside revocations, retractions, moves and a killed shard, to that of a new gateway whose shards never had a hidden document. Its restore only
  puts back an earlier state: a new history is left to `picket chaos`. Two real clusters, one with two thirds of Cranfield revoked just before each of 400 misspelt queries, differed in no score, correction, count or page.
- **The budget.** A top-up is free, so hidden chunks can't spend it. They can use up the one free reweighing, so that twelve changes of weight during one search make it partial, and not thirteen.
- **Cranfield.** nDCG@10 by words is 0.3919, as in 0.3.1. With one slip in three of a question's words, 310 of 428 corrected searches took three rounds, 104 four and 14 five, for a user who sees little.
  So in English one in four takes more than the least, probably for a wrong guess at a spelling. Of 450 answers, four differed from 0.3.1's, where it had offered no word of the corpus, and one in the order of its corrections.
- **The count of rounds was too high under load.** A call whose goroutine began after its neighbour had ended counted as a later round, which failed a test two times in ten. Each part of a round now
  has its own count. The tables above were made before that, so their rounds with counts and typos may be a little high.

## The roofline, and what stands in the way

Two rounds are the least while weights come from rechecked samples, and three for a typo. What is left above that:

- `context` always takes a round, and twice with a typo, which is probably most of the 0.5%. Neighbours could come with candidates, at three to five times the bytes.
- A user's first search at each gateway doesn't know that they see little.
- At full size a round to all shards took 30 ms on starved gateways, though its median call worked for 0.6. That is the limit now, and not the count of rounds.
