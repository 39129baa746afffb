# old-backup-refused-after-released-hold

**Found by** a test of the fixes to catch-up, which a model ran.

**How it showed.** A backup of 0.1.2, taken just after a hold's release, was refused without `--keep-superseded`.

**Cause.** Any copy without a hold was taken for proof of that setting.

**Fix.** Copies from the last ten minutes before the backup prove nothing, so the restore names them and goes on.

**Test.** `TestCopiesThatAwaitedASweepDoNotStopARestore`.

**Cost.** A backup whose cluster had the setting, and only such recent copies, is no longer refused.
