# Beside puts, a total exceeded its results

**Found by** an independent check of the fixes to search, run by a model, in about 7% of answers.

**How it showed.** A complete answer was short of its limit and had no next page, but counted more documents than it had. Four feeds that put 60 documents over and over did that to 357 of 1,017 answers.
That is wrong: `total` is the matching documents over all pages, and an answer must have `limit` results if that many are visible and indexed, as the count had just shown them to be.

**Cause.** The shards are asked for the count after the results, and had indexed a new version in between. The [earlier fix](total-disagrees-with-results-beside-patches.md) covered only versions that a patch had made.

**Fix.** A page with room reads the counted documents that no page has, and places them at the same snapshot, as it does [patched ones](patch-during-search-is-missed.md). The same feeds then gave 1,020 answers that agreed, and none was `partial`, before or after.
To leave such documents out of the count would have made a right total wrong. To ask again might reach a replica that is further behind.

A version that neither list has is still in neither the results nor the total: it is not indexed yet.

**Test.** `TestALastPageHasADocumentThatWasPutBeforeItsCount`.
