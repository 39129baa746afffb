# manuals-feed-key-loses-a-move-and-its-retraction

**Found by** a model.

**How it showed.** With a key that had only the scope `documents`, an import skipped a line with `moved_from`. The claim's next edit served its retracted text.

**Cause.** The importer copied the restrictions itself, and left out the moves that it might not copy.

**Fix.** It records them all the same, and leaves the copies to the gateway, as `PutDocuments` always could.

**Test.** `TestAKeyForDocumentsAloneLoadsAFeedsMove`.
