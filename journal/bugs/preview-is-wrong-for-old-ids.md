# A preview was wrong for old ids

Found by an independent check of [the rule for old ids](wall-on-new-folder-misses-old-id.md), run by a model.

**How it showed.** The preview of a grant on a folder said that its readers would lose each old id, and that nobody would gain one.

**Cause.** A preview's later state shared the unchanged documents without their index of names, so it found no present id.

**Fix.** It shares that too.

**Test.** `TestAPreviewCountsOldIDsAsReadsDo`.
