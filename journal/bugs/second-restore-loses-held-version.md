# second-restore-loses-held-version

**Found by** the check of recovery, which a model ran.

**How it showed.** Two restores of one backup gave out the same numbers, and catch-up skipped a held version.

**Cause.** The jump was a constant within 11 days of an earlier one.

**Fix.** It includes the time since the backup. A held version that can't be taken is named. See [catching up late](../catching-up-late.md).

**Test.** `TestASecondRestoreNumbersPastTheFirst`.

**Cost.** None.
