# The last release's command ignored the notes

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** Before an upgrade was finalized, release 0.4.0's command lifted the hold, and a noted retraction was never applied.

**Cause.** Notes were written under any protocol.

**Fix.** Nothing is noted before protocol 9, and the refusal says to repeat the command after the loads.

**Test.** `TestNothingIsNotedBeforeTheUpgradeIsFinalized`.
