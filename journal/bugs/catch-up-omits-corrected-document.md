# catch-up-omits-corrected-document

**Found by** the check of recovery, which a model ran.

**How it showed.** A correction that was put after the backup was neither recovered nor listed.

**Cause.** Only withdrawn records were listed.

**Fix.** Every version that is out of service is listed in the store, and named by each run. One that needs `reinstate` gives exit 1. See [catching up late](../catching-up-late.md).

**Test.** `TestALateCatchUpKeepsOrNamesEveryWrite`.

**Cost.** One record for each such document. Catch-up exits with 1 where it exited with 0.
