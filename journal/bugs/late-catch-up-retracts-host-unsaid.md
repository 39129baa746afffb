# late-catch-up-retracts-host-unsaid

**Found by** a test of the fixes to catch-up, which a model ran.

**How it showed.** A handbook that had taken in a retracted note was wholly retracted, and not named.

**Cause.** Every place of a wholly retracted file was taken for that file.

**Fix.** A document that was there before the text joined it is withdrawn with the marks, and listed.

**Test.** `TestALateCatchUpFollowsSplitsCopiesAndMerges` compares both orders over every mix of fates and restrictions.

**Cost.** It is out of service until the next import. If the old cluster had also renamed the note, that import holds the whole
host back and says so, which catching up first would not. That part is open.
