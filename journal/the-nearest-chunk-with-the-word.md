# The nearest chunk with the word was not on the first page

**Problem.** With one word and a vector, a check of 0.3.1 missed the chunk that had the word and was nearest on a fifth of first pages. Recall was 0.99, so the
formula was at fault, and not the search.

**Why.** A similarity of 1 adds as much as having the word once, which is 0.53 of BM25's range. But a chunk that has it four times, and in its title, earns 1.05. So among the chunks
that all have the word, repeats and titles differ by more than all similarity does. The more chunks a user sees, the surer it is that ten of them have both.
Over many words this evens out, and which words a chunk has decides.

| option | |
| --- | --- |
| Keep a place on the page for that chunk | Every shard would run a search by vector besides, and the order would no longer be by score. Both proved wrong, and it was [built later](a-place-for-the-nearest.md) |
| More weight for the vector | A chunk without the word would then pass those with it. Not built |
| Flatten the sum of the points | Having both words of two would count for no more than having one often. Not built |
| **Scale k1 and the title's share, by one *emphasis*** | Chosen. Having a word earns what it did, and only the extras shrink. The bounds follow from the same two numbers, so no search changes |

`BenchmarkNearestWithTheWords` takes words from a chunk, and asks as an auditor of 7.5M rows. The vector has a similarity of 0.9 or 0.8 to the chunk, or is only about its topic, with
the chunk its nearest by a few hundredths. First pages with the chunk, of 150, for those three:

| emphasis | one word | two | three | four | a phrase of three |
| --- | --- | --- | --- | --- | --- |
| 1, as in 0.3.1 | 30, 24, 14 | 104, 89, 49 | 141, 120, 101 | 148, 143, 134 | 128, 118, 113 |
| 1/2 | 111, 83, 50 | 145, 138, 104 | **150, 148, 137** | **150, 150, 147** | 149, 142, 136 |
| 1/4 | 149, 148, 108 | **148, 148, 129** | 150, 150, 147 | 150, 150, 150 | 150, 150, 147 |
| 1/8 | 150, 150, 138 | 148, 148, 138 | 150, 150, 149 | 150, 150, 150 | 150, 150, 150 |
| 1/32 | **150, 150, 150** | 148, 148, 138 | 150, 150, 149 | 150, 150, 150 | 150, 150, 150 |

Ten words had 150 each time, and are scored as before. So is any query with a code, whose own document must come first.

`BenchmarkHybridRelevance` gives nDCG@10 on Cranfield, with latent semantic analysis in place of a model. Its questions are long, so it also cuts each to its rarest words. Each cell has the vector of
those words, and then that of the whole question, which stands for a model that knows more than the words say. These are at 64 dimensions, and 200 show the same.

| emphasis | whole | one word | two | three | four |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.433 | 0.183, 0.228 | 0.245, 0.309 | 0.286, 0.356 | 0.328, 0.382 |
| 1/2 | 0.433 | 0.186, 0.239 | 0.243, 0.316 | **0.286, 0.359** | **0.322, 0.382** |
| 1/4 | 0.433 | 0.189, 0.245 | **0.240, 0.317** | 0.282, 0.365 | 0.323, 0.383 |
| 1/32 | 0.434 | **0.194, 0.249** | 0.235, 0.315 | 0.280, 0.358 | 0.319, 0.377 |

**A wrong guess.** I expected one emphasis to serve all short queries. But with several words and a vector that knows only those, a low one loses 0.01, so each length has the highest that finds the chunk.
Both tables chose the values, so neither is held out.

**What it costs.** The words' bounds rule out less. For users who see a sixth, a call for one word went from 834 to 2,736 µs on the old path, and from 633 to 1,337 [in one pass](hybrid-in-one-pass.md). Over all queries that is a fifth.

**Long vectors paid it in full,** since they have no pass over signs: each match that its words no longer ruled out had its code read, and that was 44% of a call.
So a match's record, of 128 bytes, now bounds its similarity first. Below is a hybrid call's thread CPU, as a multiple of the same queries' by vector alone, which is unchanged at about 560 µs.
That is 500,000 typed rows at 768 dimensions with the library, on three seeds and a busy machine. On the first seed the 9,068 hits were the same with records as without.

| | 0.3.1 | the new formula | with records |
| --- | --- | --- | --- |
| without a floor | 2.56, 2.45, 2.62 | 3.47 | 2.36, 2.21, 2.45 |
| with one | 1.79, 1.71, 1.85 | 2.48 | 1.85, 1.68, 1.89 |
| one word, without a floor | 1.76, 1.73, 1.90 | 4.31 | 2.58, 2.51, 3.00 |

A lone word still costs half as much again as it did, and a segment under 131,072 rows has no records.

**What it doesn't do.** Where a query has several words, the nearest chunk that has only one of them still comes after those that have all. `picket bench --by both` prints both shares.

**Upgrades.** The formula is a bit of the encoded query, which a gateway sets from protocol 8. The shards and its own second scoring read the same bit, so no answer has two formulas.
I overlooked that the fault checker has a model of its own for a lone word, and it failed every run until that was mended.
The bench at first took whichever formula fitted an answer, and so would have passed a finalized cluster that kept the old one. It now asks the gateways for their protocol.
