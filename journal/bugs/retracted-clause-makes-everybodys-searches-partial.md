# A retracted clause made everybody's searches partial

Found by an independent check of limits, run by a model.

**How it showed.** A chunk was retracted from 40,000 documents. The shard fell over 30 s behind, so searches by a user who saw none of them were `partial`, and new documents were late.

**Cause.** A large retraction leaves titles and values in doubt until a second write clears them. The shard indexed each document again at both steps, and neither was paced.

**Fix.** A doubt changes no rows, and a verdict that does is paced ([the decision](../a-doubt-changes-no-rows.md)).

**Tests.** `TestADoubtAndItsEndMakeNoRows`, `TestARetractedHeadingMakesRowsOnceAndOnlyAtTheVerdict`, `TestOnlyVerdictsThatMakeRowsWaitForTheIndex`, `TestAVerdictSaysWhetherItsDocumentIsIndexedAgain`.
