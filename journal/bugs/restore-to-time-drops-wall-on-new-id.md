# A restore dropped a later wall on a feed's new id

Found by an independent check of [the rule for old ids](wall-on-new-folder-misses-old-id.md), run by a model.

**How it showed.** After `restore --to` or a late catch-up, the walled user read the old id.

**Cause.** That rule copies no wall to the old id, and the restored cluster lacks the move.

**Fix.** An id that only the old cluster has moved is withdrawn until it is put again, as a file is that has given text away.

**Test.** `TestAnIDIsWithdrawnIfOnlyTheOldClusterKnowsWhereItsDocumentIs`.
