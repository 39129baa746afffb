# A cap over long, tied documents

`limit` 1,000 with `max_per_document` 1 took many seconds over 1,000 documents of 400 equal chunks. Each pass returned 8,192 hits, settled
20 documents, and searched all the rows again.

| option | |
| --- | --- |
| Larger passes | [Tried before](leads-of-the-index.md): 8.7 s to 3.2 s by vector, and still quadratic |
| A cap inside each engine's list of the best | Three lists, two of which hold approximate scores and their ties. Not built |
| Sweep the shard in windows that one pass settles | **Chosen.** It is written once, above the engines, and each row is searched once more |

The sweep begins only when a pass of the largest size finds under a quarter of the missing hits, so usual searches are as they were. It took
0.6 s by words and 1.9 s by vector. A third of the latter went on reading original vectors to order each window's near-duplicates. Without that it is 0.4 s and
1.3 s, and a sweep orders chunks by the engine's own scores. A hybrid search with a vector still reads each row's vector once, and was not timed.
