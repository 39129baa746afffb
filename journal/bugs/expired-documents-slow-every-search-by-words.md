# Expired documents slowed every search by words

Found by an independent check of limits, run by a model.

**How it showed.** Once 100,000 documents had expired, a search for their words took over a second, for good, and ten a second overloaded the node. With ended grants it took 6 s.

**Cause.** A plan has the rows of a user's folders and grants, and the rule refuses the rest one by one. A search by vector narrows its plan after many refusals, but one by words never did.
No score rose to prune by, so it visited every posting.

**Fix.** After about 1,500 refusals, and one more for each 32 documents, a search by words starts again with plans of only what the rule allows. That covers walls and levels too.

**Test.** `TestExpiredDocumentsCostASearchByWordsLittle`. The twin's tests narrow after 32 refusals.
