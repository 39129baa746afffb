# A restored cluster explained a time in which it never served

An independent check of the operator's tools, run by a model, found it. `explain --at`, `audit changes` and `audit who` denied what the old cluster had done between the restore and the release.

**Cause.** Its history was taken to begin at its first change.

**Fix.** It begins at [the release](released-standby-denies-earlier-readings.md).

**Test.** `TestARestoredClusterVouchesForNothingThatItCannotKnow`.

Release 0.3.0 recorded no release, so `upgrade finalize` takes it from the permission store's history (`TestAnUpgradeDatesTheReleaseOfAnEarlierRestore`).
