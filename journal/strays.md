# Moved folders: an outline, and a copy of the strays

**Problem.** Rows are ordered by folder, and 200 claims move each second. A member of staff with the library had a plan of 3,100 runs, half of them under 128 rows: each claim that had moved in was a run, and each that had moved out cut one.
Sorting them, and reading two tiles at a time, was about a quarter of a search by vector. A merge would mend it, but isn't worth its cost until a quarter of the folders have moved.

**Decision.** Each map of a large segment's folders gets an *outline*. Its long pieces are joined across small holes, whose rows the rule refuses if they score well. Its short pieces are copied to a bundle in the order of their positions,
so a span of folders is one run there too. Both are made with the map, outside the shard's lock. The copy has 12 bytes for each moved row, and is not made past a sixteenth of a large segment.

Measured as in [popular-tables](popular-tables.md), by turns in one process:

| | without | with |
| --- | --: | --: |
| staff with the library: runs after sorting | 1,692 | 264 |
| tiles read in windows; streamed | 4,333; 7,253 | 1,919; 10,672 |
| µs a call: staff; managers; the mix | 558; 904; 634 | 489; 792; 566 |
| the mix without the library | 501 | 462 |

**Not built.** Giving every wide search all the strays would spare the plan more, but they are 75,000 rows or more, or 50 µs of streaming. Searches by words keep the exact map, since postings have no bundles.
A filter narrows only the runs, so where it leaves under a quarter as many rows as the bundles have, the search plans again with the exact map.
