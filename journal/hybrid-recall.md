# Hybrid search missed the chunks that are good in both ways

**Problem.** `picket bench --workload claims --chunks 400000 --by both` gave a recall@10 of 0.98 for staff, 0.88 for managers and 0.84 for auditors,
and less in other runs. The product was at fault, and not the benchmark's model. A shard scored only its best 40 to 100 matches and its nearest 20 to 40 vectors.
But the best sum often belongs to a chunk that is in the query's topic and has most of its words, and leads neither list. If the two scores are independent,
both lists must be about √(limit × rows) long, so the fault grew with the corpus.

| option | why not, or why |
| --- | --- |
| A score that only the leaders of either list can win, such as the greater of the two | It would mend the figure by giving up what hybrid search is for |
| Longer lists of a fixed length | Too long for a contractor, and too short for an auditor |
| One pass over both the postings and the sketches of every visible row | Exact, but an auditor's vector search would lose its cells, and each engine would need it. Not built |
| **A threshold** | Chosen. The last of the nearest rows bounds every other row's similarity, which says how many points such a row needs. `shard/fusion.go` |

One shard of 2M rows of the typed workload, asked for 4, against a search with eight times the neighbours, a wide margin and no allowance. The times are single runs on one core of a
busy machine, so only large differences count. *M* is the expected number of matches.

| neighbours, beyond twice the limit | matches looked at | recall: staff; manager; auditor | mean µs | auditor's p99, µs |
| --- | --- | --- | --- | --: |
| words alone, for comparison | | | 171; 377; 935 | 3,307 |
| before | | 0.899; 0.789; 0.741 | 476; 836; 1,671 | 5,184 |
| 8 | all that may win | 0.999; 1.000; 1.000 | 657; 1,765; 6,992 | 93,941 |
| 200 | all | 1.000; 1.000; 1.000 | 670; 1,186; 2,498 | 18,083 |
| 64 | 256, and then less reach | 0.988; 0.954; 0.867 | 452; 805; 1,478 | 4,941 |
| 16 + √(limit × *M*) / 8 | all | 0.999; 1.000; 1.000 | 491; 1,073; 2,457 | 17,559 |
| the same | 8 a neighbour, and then less reach | 0.989; 0.979; 0.979 | 598; 1,235; 2,598 | 11,522 |
| 16 + √(limit × *M*) / 2 | all | 0.999; 1.000; 1.000 | 755; 1,695; 4,243 | 23,431 |

The last but one was kept, with 512 more matches allowed, since it bounds the work. With a vector from another topic than the words, its recall was
0.988, 0.982 and 0.965. The run above now gives 0.997, 0.997 and 1.000.

**It is not free.** A shard's call costs about a quarter more for staff and half more for auditors. It reads no more vectors from the disk than before.

**A wrong guess.** I expected neighbours to be the dear side, and tried few of them first. One costs about 1 µs, and spares many matches.
