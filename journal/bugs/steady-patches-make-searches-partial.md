# Steady patches made searches partial

**Found by** a check of the fixes to the index, run by a model. The fix for [patched documents](patched-document-leaves-searches.md) caused it.

**Cause.** A search began again for every visible patch that its shards lacked, and under a steady feed there is always one.

**Fix.** Once a shard has all that came before the search began, only the patched documents that it proposed matter. A count or a sorted search judges those from
their new content, and a ranked one asks again. A shard from before the search is waited for as before, or the wait would confirm a guess at a removed value.

**What is left.** A ranked search is `partial` if one of its own results is patched during each of eight tries. Patching all of them without pause did that to none of 174.

**Test.** `TestPatchesBesideASearchLeaveItWhole`. `TestAShardFromBeforeASearchConfirmsNoGuessAtAPatchedValue` guards the other side.
