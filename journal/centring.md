# Vectors with a common mean

**Problem.** The first run of the eight kinds of question on learned vectors took 10 ns a visible row, where generated ones take 0.5. These were 2.2M passages of dictionaries and manuals,
embedded by fastText (`peers/faiss/learn.py`). Their mean has a length of 0.865, so unrelated rows score 0.77 and the tenth best 0.96. The signs mostly describe the mean, nearly every row passed its cut, and was scored.
The generated corpora have no such mean, so no benchmark had shown it. It mattered at once, since named models of up to 64 dimensions now use this engine.

| option | why not, or why |
| --- | --- |
| Subtract the mean | Not built. Rows then differ in length, so each needs its own cut, and the stream compares 64 sums with one byte. The reach assumes unit vectors too |
| Bands of rows by their cosine with the mean | Not built. Rows are in the order of their access rules |
| Whitening | Not built, for the same reason as the first. It would also mend what is left: one direction has a quarter of the variance |
| **A Möbius transformation of the sphere** | Chosen. Rows stay unit vectors, and caps go to caps, so every cut, reach and kernel is used as it is. A poor mean costs time, and the bound on a miss is the same |

The catch is that the transformed query depends on the kth score. The search keeps one query for a while, and widens its cap by the angle that the true one has drifted. Past 0.05 radians it follows.

Mean µs on a busy Zen 5, in turn, once each. Recall was 0.988 or more in every case.

| | staff, 67,000 rows | manager, 380,000 | auditor, 2.2M |
| --- | --- | --- | --- |
| usual questions: without; with | 621; 214 | 7,204; 508 | 21,864; 1,086 |
| a rare subject mixed with a common topic | 434; 174 | 5,060; 699 | 19,595; 2,985 |

An earlier run had 4,459 for the manager without. It costs 8 bytes a row in memory, for such segments only, since the file's signs stay as they were.

## Tried on the way

These ran on the first form of the exam, except the last.

| change | result |
| --- | --- |
| On following, judge all the sums so far with the old query | The first version. Mixed questions start far from their first aim, and staff took 508 µs |
| **Sum the batch again instead** | 164 µs; managers 1,280 to 555. Kept |
| Less room in the cuts at high cosines (the 24th power for the 8th) | No gain that the noise let me see, and up to half a point of recall. I had expected a third |
| Tell the planner that row order costs three times as much | Auditors 1,086 to 871, and 2,985 to 1,541 on mixed questions. But managers 508 to 870, and their p99 1.6 to 7 ms. Dropped: the planner should measure both orders on the segment |

A centring magnifies rounding, by up to five times in angle. So it stops at a mean of 0.93, and the kth score gets its tail as soon as it rises.
Where 30,000 rows lie within 0.03 of one direction, recall fell as low as 0.45. They tie to within what tails can tell, and a segment without a centring does no better, to within four points.
