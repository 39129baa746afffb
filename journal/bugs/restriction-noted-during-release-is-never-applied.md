# A restriction that was noted during a release was never applied

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** The command and the release both exited with 0, and the document was served.

**Cause.** The release read the notes once.

**Fix.** It first sets a key, under which nothing is noted.

**Test.** `TestNothingIsNotedOnceAReleaseHasBegun`.
