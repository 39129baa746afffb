# Beside patches, the total disagreed with the results

**Found by** an independent check of the fixes to search, run by a model. A complete answer had a total of 36, 35 results and no next page.

**Cause.** The fix for [steady patches](steady-patches-make-searches-partial.md) passed over a patch that made a document match after the results were found, but before they were counted.

**Fix.** A last page asks again if the count has a newly patched document that no page has.

**What is left.** A patch that makes a document match during the search, after both lists were made, can be in the snapshot and in neither list.

**Test.** `TestALastPageHasEveryDocumentThatIsCounted`.
