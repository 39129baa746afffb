# A restore to a time dropped the wall of a place that was left

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as an unredacted version that the walled user read.
- **Cause.** The list was applied by kind, so a document left its folder before that had its wall.
- **Fix.** All walls go in first. Each change of a membership or parent then follows in the order of its revision, and the store keeps the walls.
- **Test.** `TestARestoreToAnyRevisionHidesAllThatALaterStateHid`, which also interrupts each list.
- **Wrong at first.** That test passed without the fix, until its writes were drawn from fewer names. It has no documents, ends, `requires` or `inherit`.
