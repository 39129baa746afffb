# A noted hold kept nothing until the release

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** A second load replaced a version that the hold should have kept.

**Cause.** The hold waited for the release, and erasing doesn't.

**Fix.** A put on hold applies the note before it is acknowledged.

**Test.** `TestANotedHoldAndExpiryBindTheLoadsThatFollow`.
