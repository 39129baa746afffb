# The typed workload

**Problem.** Search by words was tuned on the claims workload, whose text is 4,000 words drawn independently. It has no head of stop
words, no topics and no phrases, and its vocabulary never grows. Nothing checked that an answer by words was the best one.

## The text

Real text can't be committed, and 3 MB of it repeated would have a small corpus's vocabulary. So text is composed from the seed (228b7c4), and I
fitted its shares to the contracts, cut into pieces of 1 KB. Cranfield's abstracts, cut alike, show how much real prose differs.

| | contracts | abstracts | first try | typed |
| --- | --: | --: | --: | --: |
| words in a piece; distinct | 156; 86 | 136; 79 | 167; 95 | 163; 98 |
| stop words | 39% | 39% | 41% | 40% |
| the commonest word's share | 6.6% | 8.6% | 10.2% | 8.8% |
| pieces with the 1st, 10th, 100th and 1,000th commonest other word, % | 82, 35, 11, 1.1 | 48, 26, 10, 1.3 | 93, 60, 12, 1.2 | 81, 50, 12, 1.3 |
| vocabulary after 200,000 words | 6,293 | 7,448 | 6,690 | 6,969 |
| times that a middling word comes in a piece that has it | 1.37 | 1.24 | 1.18 | 1.21 |
| pieces with the commonest pair; triple, % | 79; 40 | 85; 12 | 95; 20 | 90; 21 |
| deflates to | 0.26 | 0.29 | 0.30 | 0.30 |

It errs on the costly side: 14% more postings than the contracts, and commoner common words. A chunk's text takes 5 µs, and a million chunks
with their vectors took 10 s of a busy core. The made-up words all have seven letters or more and one stem each, so this says nothing about ranking.

## Checking against exact search

A score depends on the weights, and those on samples of what the user may see *and the index has*. So beside writes, one version that is 200 ms late can
change every score, and the response doesn't say which weights it used. At 200,000 chunks, on an overloaded release, 332 of 425 answers were identical to
exact search with the churn, and 416 of 416 without.

I considered a tolerance, which would hide a lost match, and holding the churn during sampled searches, which would change the load. Instead a run without
writes demands identity. With writes, an answer whose scores are the model's has shown that its weights are too, and it must then have every better chunk that was
there before the run. The rest only count towards recall.

Exact search reads all that a user may see, twice. So each kind of user gets 5M chunks' worth of samples by default. At full size that is 66 contractors'
answers and one of staff's, and took 440 s of CPU on a busy machine. Managers and auditors are compared only up to 29M and 5M chunks.

## Driving another release

Nodes refuse a caller of another protocol, and the public status doesn't say who is merging. Speaking the old protocol would keep old code alive. So usage comes from
the metrics, and `--cluster-binary` runs the other release's own `picket status`.
