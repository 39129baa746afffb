# Hidden documents decide a refusal for cost

Open.

**Found by** a model that read the code, and since shown on real processes: a query that is refused is answered once twelve large hidden documents have been put.

**Cause.** A shard charges for each chunk that it reads in vain, and skips those that can't beat what it has found. So the charge depends on the order of its rows, which a merge changes.

**No fix was built.** To charge for every chunk that might need reading would refuse many queries that are answered now. To read the chunks in the order of their bounds, across all segments, would not, but needs another search of the postings.

A second look considered doing that only once a search has given up. It would nearly double the costliest queries, and mend only a ranked search by words:
the checks of phrases, hybrid and sorted searches, and counts that stop at 10,000 all go by the order of rows too. It was not built.
