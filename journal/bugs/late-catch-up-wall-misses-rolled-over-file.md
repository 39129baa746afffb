# late-catch-up-wall-misses-rolled-over-file

**Found by** a test of the fixes to catch-up, which a model ran.

**How it showed.** A wall missed a file that each cluster had renamed while other files took its names.

**Cause.** The permission store's forwards from a refilled id lead to the newcomer.

**Fix.** The pairs of places also come from the version store's links, which name versions.

**Test.** `TestALateCatchUpFollowsSplitsCopiesAndMerges` compares both orders over every mix of fates and restrictions.

**Cost.** A wall that was put here on the newcomer may be copied too. It is listed as a guess.
