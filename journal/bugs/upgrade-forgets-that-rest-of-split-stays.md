# The rest of a split that 0.3.0 loaded was withdrawn with the other part

Found by an independent check of loads, run by a model.

**How it showed.** Its line named its own id, and was repeated after the upgrade, but a retraction of the other part withdrew it.

**Cause.** Only a new version recorded that it stays.

**Fix.** An unchanged line records it too.

**Test.** `TestAnUnchangedLineSaysThatTheRestOfASplitStays`.

Until that line comes again, the part is still withdrawn and listed, since 0.3.0 kept no record of it.
