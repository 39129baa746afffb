# A note barred an exact catch-up

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** After one noted retraction, a catch-up brought no documents or grants.

**Cause.** The note counted as a client's write.

**Fix.** It counts as a setting.

**Test.** `TestANoteLeavesACatchUpWhole`.
