# Beside patches, the total disagreed with the results

**Found by** an independent check of the fixes to search, run by a model. A complete answer had a total of 36, 35 results and no next page.

**Cause.** The fix for [steady patches](steady-patches-make-searches-partial.md) passed over a patch that made a document match after the results were found, but before they were counted.

**Fix.** A last page asked again if the count had a newly patched document that no page had. It now [reads that document](total-exceeds-results-beside-puts.md).
A patch that comes after both lists were made was [mended later](patch-during-search-is-missed.md).

**Test.** `TestALastPageHasEveryDocumentThatIsCounted`.
