# late-catch-up-erases-correction

**Found by** the check of recovery, which a model ran.

**How it showed.** A retraction was repeated by hand, and a correction put. A late catch-up retracted the correction without a word.

**Cause.** Any retraction in the survivor's record won.

**Fix.** The store's history shows which records puts have replaced. A retraction that one of them had is no news. Any other still closes the version, which is named with exit 1. See [catching up late](../catching-up-late.md).

**Test.** `TestALateCatchUpKeepsOrNamesEveryWrite`.

**Cost.** Catch-up reads the version store's whole history since the restore.
