# retraction-misses-moved-from

**Found by** the check of imports, which a model ran.

**How it showed.** A feed renumbered a document with `moved_from`. Retracting the old id left the text served under the new one.

**Cause.** Only a withdrawal recorded a move, and a feed withdraws nothing.

**Fix.** A feed's `moved_from` makes a link, which retractions, earlier expiries, holds and purges follow. See [links between versions](../links-between-versions.md).

**Test.** `TestActsFollowAFeedsMovedFrom`, `TestAFeedMayGiveAnOldIDToAnotherOfItsDocuments`.

**Cost.** If the two texts differ, a retraction of the old id's chunks must name the new id too. A feed that reuses an old id without `moved_from` can't be told from one that goes on with both, so a retraction there reaches both.
