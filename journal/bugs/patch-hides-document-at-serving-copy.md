# A patch hid its document at a serving copy

**Found by** an independent check of the core, run by a model. With `--copies 2` and steady patches, 24 of 6,995 complete answers lacked documents that always matched.

**Cause.** A replica that must fetch a patch's content drops the old version at once, and reports the revision before the patch. The fix for
[steady patches](steady-patches-make-searches-partial.md) took its silence to mean that the document had not matched.

**Fix.** Its reply says up to which revision it has dropped such versions (`versions_lacked`). A search passes over no patch up to there: it waits, and asks again.
The same run then had no wrong answer in 8,609, and none was refused.

| not built | since |
| --- | --- |
| Keeping the old rows during the fetch | A retraction or an erasure that follows would have to reach rows of content that is no longer the document's |
| Going by `versions_begun` | Searches would ask again whenever any shard was applying a patch, also where nothing is ever fetched |

**Cost.** A search is `partial` if it meets such a replica in each of eight tries.

**Test.** `TestAShardThatIsFetchingAPatchLosesNoDocument` and `TestAReplySaysThatADocumentWasDroppedForWantOfItsContent`.
