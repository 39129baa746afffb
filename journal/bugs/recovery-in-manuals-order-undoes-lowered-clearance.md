# A recovery undid a lowered clearance

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** A person's level 1 was repeated, and the next sync raised it to 3. A repeated removal from a group kept no wall. Release 0.4.0 has the first too.

**Cause.** The restored store lacked the feed's rows, so the repeat was a raise, and the removal left no group.

**Fix.** On hold, both are taken as if the store had had the row.

**Test.** `TestARestrictionOnHoldBindsTheLoadThatFollows`.
