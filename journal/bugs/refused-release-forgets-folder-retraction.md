# A refused release forgot a folder's retraction

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** After a refused release and a load, the folder's new files were served.

**Cause.** Each note was deleted as soon as it had been repeated.

**Fix.** Notes stay until the hold is lifted.

**Test.** `TestAReleaseWaitsForRestrictionsThatHaveReachedNothing`.
