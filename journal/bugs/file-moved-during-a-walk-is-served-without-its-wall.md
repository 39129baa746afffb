# A file that moved during a walk lost its wall

A model found it.

**How it showed.** A walk saw a walled file in both places. The new place was loaded as a copy, and served for good.

**Cause.** An id that was met twice was taken for a hard link, and the import ran on the first walk alone.

**Fix.** Only what both walks have is imported, and the old path counts as left once the identity is at another.

**Test.** `AWallFollowsWhatMovesDuringAWalk`, in `e2e/connect/moves_test.go`. The nights move files in both walks.
