# The hashed embedding

**Problem.** A clause has dozens of distinct words and the vector has 64 dimensions. Chance gives unrelated texts a cosine of
0 ± 0.125, so the tenth best of 8,134 clauses scores about 0.38 by luck. A query of 4 words against a clause of 35 equal
words scores sqrt(4/35) = 0.34. The only lever is the share of the vector that the distinctive words get.

**Constraint.** No corpus statistics: vectors of text-only chunks are recomputed, on any replica at any time, and must agree.

**Method.** A throwaway program, with 1,401 target clauses from every other sample contract, searched among all 8,134. The
figure is how often the clause is in the top ten. I wrote both word lists from general knowledge of English and
contracts before any run, having seen only the first lines of the corpus, and didn't edit them afterwards.

| option | 3 rarest words | 5 rarest | a 12-word phrase | the first half | 6 longest words |
| --- | --- | --- | --- | --- | --- |
| one signed bucket a word, counted (the usual trick) | 0.21 | 0.40 | 0.69 | 0.96 | 0.39 |
| a dense ±1 vector a word, counted | 0.29 | 0.46 | 0.68 | 0.96 | 0.42 |
| each word once | 0.39 | 0.64 | 0.66 | 0.97 | 0.65 |
| and stop words at 0.02 | 0.57 | 0.80 | 0.72 | 0.96 | 0.81 |
| and stems | 0.56 | 0.80 | 0.72 | 0.95 | 0.78 |
| and common words at 0.5 | 0.75 | 0.91 | 0.71 | 0.94 | 0.81 |
| common words at 0.12 | 0.80 | 0.93 | 0.65 | 0.87 | 0.76 |
| **common at 0.3, weight by length up to 6** | 0.80 | 0.93 | 0.68 | 0.91 | 0.88 |
| common at 0.25, length up to 9 | 0.76 | 0.92 | 0.65 | 0.89 | 0.92 |
| common at 0.3, length up to 4 | 0.81 | 0.94 | 0.69 | 0.91 | 0.84 |
| that, counting repeats | 0.70 | 0.86 | 0.69 | 0.90 | 0.73 |
| that, with one bucket a word | 0.62 | 0.89 | 0.56 | 0.86 | 0.73 |
| that, without stems | 0.84 | 0.95 | 0.69 | 0.91 | 0.86 |
| squared IDF from the corpus (not allowed) | 0.98 | 1.00 | 0.67 | 0.90 | 0.81 |

**Choice.** The bold row, in integer weights. On the other half of the contracts it gave 0.78 and 0.93, so little was overfitted.
Stems cost up to three points here, because these queries copy the clause's own spelling; people don't, so they stay.
True IDF would be far better on short queries. It is the price of vectors that never change.

**Speed.** A 50-word clause takes about 11 µs. I guessed that the sum was the cost and moved it to 16-bit lanes, which made
no measurable difference (11.5 µs before, 11.2 and 13.0 after). The profile is flat: splitting words, the list look-ups and
the set of seen terms.

## How well the built-in embedding finds a clause

The corpus is 8,134 clauses from 481 contracts of [CUAD](https://www.atticusprojectai.org/cuad) (the Atticus Project,
CC BY 4.0). Each of 1,311 queries is the rarest words of one clause, searched exactly over all clauses. The weights were
chosen with queries from the other half of the contracts.

| words in the query | the clause is first | in the top ten |
| --- | --- | --- |
| 3 | 51% | 78% |
| 5 | 78% | 93% |
| 8 | 92% | 98% |

Measured by `go test -v -run Distinctive ./internal/text/embed`, which skips without the corpus.

Unrelated texts score about 0 ± 0.125, which is the price of 64 dimensions. Among many chunks some will score 0.5 by
chance, so the more chunks a user may see, the more words a query needs. Short chunks are found more easily than long ones.

