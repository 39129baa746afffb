# A standby served what its source held back

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a walled document, after the hand-over of a cluster that a `check` line had put on hold.
- **Cause.** Neither the hold nor the list reached the archive.
- **Fix.** The words of such a list are a record of the permission store, which any later release makes its own list. `hand-over` refuses a cluster on hold.
- **Test.** `TestAnUnsettledListHoldsEveryClusterThatHasItsData`.
