# A return shed the revocation of text that had been merged in

**Found** by an independent check of the fixes, run by a model. It was a regression, and was never released.

**How it showed.** A group was revoked from two documents. One left a folder in which a member still read it, took in the other's text, and came back. She read that text.

**Cause.** The fix for [a wall that outlasts a return](put-back-file-keeps-revoked-groups-wall.md) took a document with the same exclusions for the same text.

**Fix.** That fix is undone.

**Test.** `TestAReturnEndsNoWallForTextThatWasMergedInMeanwhile`, seen to fail.
