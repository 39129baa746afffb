# A recovery took a wall that reached nothing

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** A wall or suspension on a misspelt name, or on one that changed in the gap, exited with 0, and the release passed. So did one under a name from SCIM, whose renames a hold refuses.

**Cause.** Nothing recorded that the name was unknown.

**Fix.** The store marks the name as unproven, and the release waits until something else has named it.

**Test.** `TestAReleaseWaitsForRestrictionsThatHaveReachedNothing`.
