# Undoing a fence lifted a catch-up's hold

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a walled document that was served with the list unsettled.
- **Cause.** The fence overwrote the hold, and lifting it deleted both.
- **Fix.** Every release asks `requireSettled`, which reads the reasons and not the hold's text.
- **Test.** `TestAnUnsettledListHoldsEveryClusterThatHasItsData`.
