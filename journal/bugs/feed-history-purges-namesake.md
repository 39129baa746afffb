# feed-history-purges-namesake

Found by a test of the links between versions, which a model wrote and ran.

**How it showed.** A feed listed all of a claim's earlier ids, one of which was another claim's by then. A purge erased that one.

**Cause.** A repeated `moved_from` was known only for the same pair of ids.

**Fix.** If an earlier link from the old id leads to another of the listed ids, or to the same text, the new link starts where that one does. Otherwise it is doubted.

**Test.** `TestAPurgeOfAFeedsDocumentErasesItAndNoOther`.

**Cost.** As for purge-erases-refilled-feed-id.
