# A late swap left a merged rest unwalled

**Found** by an independent check of the fixes, run by a model. A feed swapped a and b, split b, and merged the rest into a. The swap was loaded last, and b then served its text to a user who was walled off from a. [An earlier fix](missed-newcomer-cuts-later-merge.md) seems to have caused it.

**Cause.** Not traced apart. As in [another bug](late-night-ties-newcomer-to-last-document.md), both late lines make no version, so their moves were recorded as leaving by later documents' versions.

**Fix.** It passes since that bug's fix.

**Test.** `TestALateSwapLeavesAMergedRestClosedWithItsHost`, seen to fail.
