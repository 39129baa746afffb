# Hidden documents decide a refusal for cost

Open.

**Found by** a model that read the code, and since shown on real processes: a query that is refused is answered once twelve large hidden documents have been put.

**Cause.** A shard charges for each chunk that it reads in vain, and skips those that can't beat what it has found. So the charge depends on the order of its rows, which a merge changes.

**Options.** To charge for every chunk that might need reading would refuse many queries that are answered now. To read the chunks in the order of their bounds, across all segments, would not, but needs another search of the postings.

A second look considered doing that only once a search has given up. It would nearly double the costliest queries, and mend only a ranked search by words:
the checks of phrases, hybrid and sorted searches, and counts that stop at 10,000 all go by the order of rows too. That variant was not built.

**The attempt** had a ranked search put off every row that needs reading, sort those of all segments by their bounds and names, and read them until none could win. The script and the shard's tests passed, and queries over 300,000 rows took up to half as long again.
It was dropped for two reasons. It holds an entry for every such row, with no bound, where a search now holds only its best. And it left out searches with `prefer_recent`, for which the same script still showed the fault, and the other kinds above.
