# `archive verify` missed a damaged trail

An independent check of the operator's reports, run by a model, found it. It called the archive sound, and after a restore one damaged file hid all others.

**Cause.** It never read the trail, and `audit who` gave up at the first file.

**Fix.** It reads every object of the trail, and looks for holes between pieces. `audit who` names a damaged file and goes on.

**Test.** `TestARestoredClusterVouchesForNothingThatItCannotKnow`.
