# A release skipped a noted expiry

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** The feed's next load postponed an expiry that a person had set.

**Cause.** The release wrote nothing if the feed's date was no later, so the date stayed the feed's.

**Fix.** It writes the earlier of the two.

**Test.** `TestANotedHoldAndExpiryBindTheLoadsThatFollow`.
