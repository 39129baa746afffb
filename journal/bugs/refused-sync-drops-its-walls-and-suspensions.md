# refused-sync-drops-its-walls-and-suspensions

**Found by** a model.

**How it showed.** A sync was refused for 12 removals, and wrote neither the suspension nor the wall that its file stated.

**Cause.** The guards against cut files returned before any closing.

**Fix.** The guards hold back only what rests on a row's absence, and all grants (`Diff.StatedClosings`).

**Test.** `TestARefusedSyncAppliesWhatItStates`.
