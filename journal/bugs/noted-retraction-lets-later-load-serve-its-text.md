# A noted retraction let a later load serve its text

**Found by** a model that tested the fix for [restrictions on hold](../a-held-cluster-takes-every-restriction.md), before its release.

**How it showed.** A second load brought a file that quoted the letter, and the release retracted only the letter.

**Cause.** Only holds applied when their documents came.

**Fix.** A put on hold repeats every note of its documents, and a refused request's known documents are restricted at once.

**Test.** `TestWhatIsNotedBindsTheLoadsBeforeTheRelease`.
