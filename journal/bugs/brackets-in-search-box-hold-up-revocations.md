# Brackets in the search box held up revocations

**Found** by an independent check of queries, run by a model. A hundred searches of 64 KB of brackets, colons or dots stalled a gateway.

**Cause.** Each operator that was cut from a word had the rest of the word read again. Separately, each letter of `a.a.a…` looked through all the stop words after it.

**Fix.** The cuts end once the query is sure to nest too deep, and a stop word looks for no follower. Thirty other repeated shapes were timed by hand, and none grew faster than its length.

**Test.** `TestOnlySoManyOperatorsAreCutFromOneWord` counts the cuts. The dots have only the script, with `SHAPE=dots`.

Parsing still comes before admission.
