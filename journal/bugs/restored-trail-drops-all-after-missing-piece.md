# A restored trail dropped all after a missing piece

An independent check of the operator's reports, run by a model, found it. `audit who` left out sound pieces, and named no gap.

**Cause.** Reading stopped at a hole, and an earlier cluster has no anchors to show one.

**Fix.** The hole is reported, and the pieces after it are read.

**Test.** `TestARestoredClusterVouchesForNothingThatItCannotKnow`.

The first try lost one more response, since a frame's hash covers the hash before it, which was in the lost piece. The archive's encryption now vouches for that frame.
