# late-catch-up-hold-misses-copy-of-renamed-file

**Found by** a test of the fixes to catch-up, which a model ran.

**How it showed.** A copy made here was not held, if the old cluster had renamed the file and then held it.

**Cause.** A place that both clusters have gave its heirs nothing.

**Fix.** All of the old cluster's places give.

**Test.** `TestALateCatchUpFollowsSplitsCopiesAndMerges` compares both orders over every mix of fates and restrictions.

**Cost.** None.
