# An interrupted release left its notes

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** A release died just after it lifted the hold. Its folder's note held up a release much later.

**Cause.** Running it again did nothing on a cluster that served.

**Fix.** It now deletes the notes.

**Test.** `TestAReleaseThatIsRunAgainForgetsTheNotes`.
