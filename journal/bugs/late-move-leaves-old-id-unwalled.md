# A late move left its old id without a wall

Found by an independent check of loads, run by a model.

**How it showed.** An old id stayed open if its new id had been walled before the move was loaded.

**Cause.** Only a change at the new id was laid over the old ones.

**Fix.** [The rule for old ids](wall-on-new-folder-misses-old-id.md). Laying the new id's restrictions over the old ones came first, and left out revocations and folders.

**Test.** `TestAClosedFolderClosesOldIDsWhoseLinesComeInAnyOrder`.
