# A merge and then a split held up retractions

Found by an independent check of [the rule for old ids](wall-on-new-folder-misses-old-id.md), run by a model.

**How it showed.** With 1,000 ids on each side, another document's retraction failed after 10 s.

**Cause.** That rule wrote a key for each pair of an old id and a present one.

**Fix.** A move leads to at most 16 ids. Beyond that, nobody reads the earlier ones.

**Test.** `TestAMergeAndThenASplitWriteNoKeyForEachPairOfIDs`.
