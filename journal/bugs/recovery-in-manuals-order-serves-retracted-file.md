# A recovery in the manual's order served a retracted file

**Found by** a model, with a script on release 0.4.0.

**How it showed.** A letter was loaded and retracted after the last backup. The repeated retraction answered "no such document", the load brought the letter, and the release served it.

**Cause.** A restored cluster refused restrictions of whatever it had yet to load, as any cluster refuses a misspelling.

**Fix.** [A cluster on hold takes every restriction](../a-held-cluster-takes-every-restriction.md).

**Test.** `TestARecoveryKeepsTheRestrictionsOfWhatOnlyItsLoadsBring` and `TestAReleaseWaitsForRestrictionsThatHaveReachedNothing`, in `e2e`.
