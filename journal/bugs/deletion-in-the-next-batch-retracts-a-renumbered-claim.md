# deletion-in-the-next-batch-retracts-a-renumbered-claim

**Found by** a model.

**How it showed.** A batch ended between a move and the deletion of its old id, which had a higher `source_version`. The live claim was retracted, and the import didn't name it.

**Cause.** Those are also the lines of [a true deletion under an old id](deletion-that-overtakes-its-document-is-forgotten.md), which must close the document.

**Fix.** Only the silence is mended. The claim is still retracted, since [nothing tells the two apart](../one-gate-for-feeds.md). The import now names it, and says that its line with `--reinstate` serves it again.

**Test.** `TestWhatTheDeletionOfAnOldIDRetractsIsListedAndCanBeReinstated`.
