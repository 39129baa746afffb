# A typo at one snapshot

**Problem.** [The checks of 0.4.0](checks-of-0.4.0.md) found an answer as typed, at one snapshot, that was returned because a survey at a later one had nothing to correct.
A scripted test of the loop shows two more forms. A word that is granted during the search spares an answer its correction, though the answer's snapshot hides the word.
And a word that is hidden beside a real typo is never surveyed.

It is mended, by the last of these.

| option | |
| --- | --- |
| Judge the survey at the first snapshot | The mirror keeps no earlier state, and a shard that is ahead has already left the word out |
| Answer again only if a change could have taken something from this user | A second judge of what a change means, and blind to the grant. Not built |
| **Judge the candidates as typed again, after the survey** | Built. They and their text are at hand, so it takes a recheck and no round |

`ReturnToTyped` no longer ends a search, but leads to `Recheck`. Corrected or not, the answer is then held to one function, `surveyHolds`: the survey sought each of the answer's suspects, under the same
hints, its witnesses are still visible, and no patch has brought a neighbour. Otherwise there is another survey, from the budget. A search with no suspect does nothing new.

## What it costs

`picket bench --workload typed --profile`, with 60,000 chunks in two shards, 100 searches a second for 50 s and a fifth of the churn or less, on three cores of a busy machine. No run had a violation.

| rounds | before | after, two runs |
| --- | --: | --: |
| all searches: mean; p99 | 2.22; 5 | 2.25, 2.27; 5 |
| five or more | 1.5% | 2.1%, 1.9% |
| a stranger's word, mean of about 120 | 2.69 | 2.75, 2.67 |
| a typo, mean of about 120 | 3.37 | 3.40, 3.33 |

The last run also wrote down every search's actions. Of 10,962, 543 returned to the candidates as typed: 542 took no further round, and one took two, to ask again from the start.
Of 453 that were respelt, two were surveyed again. That is far too few to explain the second row, which is probably the machine's load. At this size the p99 misses the target of 4 before and after.
A first pair of runs, at 150 a second with all the churn, overloaded the gateway and tells nothing.

## Checks

The search's tests and the end-to-end tests of typos pass. Three minutes of `picket chaos` on the same three cores had no violation in 13,990 answers, but failed for doing too little:
12,506 complete answers of the 13,500 that it needs, and 6,507 writes of 6,750. It was not run again, nor without the mend.

## What is left

These were found by reading, and none has been seen.

- A corrected search whose results have the typed word is made again as typed, with no further survey. A word that is hidden just then stays uncorrected.
- A sorted search judges its glance at a snapshot just after the answer's, so a word that is granted between them is no suspect.
- A corrected query that has grown past `MaxCorrectedTerms` is not searched for new suspects.
