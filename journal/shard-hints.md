# The shard: rules that change over rows that don't

Figures are from `BenchmarkShard` at 7.5M rows, on a shared machine with a load average between 7 and 160.
Run counts are exact; times are good to about 1.5 times.

## No lock on the search path (c29a938)

A pending `RWMutex` writer blocks new readers, so one wide search plus one update would stall everybody. I considered
a read lock held only for planning and for each row test. I didn't build it: under a bulk load each row test could
park. Instead a search reads an immutable, reference-counted view. Only two things change in place, both through
atomics: a 24-byte slot for each document, and `multimap`, which appends a new copy of a list and repoints one word.
Neither holds pointers. The one collection in a traced full merge stopped the world twice, for 0.3 ms each.

The price is that installing a merge and rebuilding an index hold the writers' mutex. The slowest update seen in a load
waited 340 ms, in the first version, with a rule for every document. That is lateness, which promise 5 allows.

## Folders as spans

Walking a user's folders costs the most for those who see the most, and costs it again for each segment. Numbering
folders depth first makes a grant a span of a 2.5 KB bitmap, and a span one run of a segment. A move only splits runs,
so nothing is ever wrong while rows are out of order. The price: a move renumbers everything, 1.3 ms. A folder for each
claim, a million of them, would need something incremental. I didn't measure that.

## The order within a folder

| order | staff runs, no folders and a rule for every document | staff runs, 20% filter |
| --- | --: | --: |
| lowest and highest viewer hash (c29a938) | 3,210 (1.0 ms) | 2,840 |
| commonest viewers first (45ee17d) | 522 (0.5 ms) | 2,850 |
| then commonest metadata (9ed36f2) | 522 | 1,341 |

My first guess was that any order that keeps equal rules together would do. It doesn't: where a document's handler has
the lowest hash, the document lands far from its department. Popularity recovers the hierarchy without being told of it.

## Levels on documents (4d837d1)

With 999 documents in 1,000 above everyone's level, the runs were right by folder and nearly all refused one row at a
time: staff 3.6 ms, auditors 26 ms. Keeping the runs below each level, where they are under half of a segment, gave
26 µs and 43 µs. (The engine gained cells between the two runs.) Expiry and documents' own walls have the same
weakness and no such list: expiry depends on the request's time, and a wall on nearly every document seemed unlikely.
