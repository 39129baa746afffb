# late-catch-up-misses-split-and-copy

**Found by** a test of the fixes to catch-up, which a model ran.

**How it showed.** Text that an import had split off or copied stayed served, though the old cluster had retracted, expired or walled its file.

**Cause.** Only links that were moves carried anything but holds.

**Fix.** Every link made since the restore gives its receiver what the import would have: marks always, the expiry to what is made from
the file or takes text out of it, and walls and level to the latter.

**Test.** `TestALateCatchUpFollowsSplitsCopiesAndMerges` compares both orders over every mix of fates and restrictions.

**Cost.** More reads for each link. Walls follow a split only if one run has both stores' disks.
