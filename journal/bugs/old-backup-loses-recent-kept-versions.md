# A restore dropped the recent kept versions of a backup of 0.1.2

- **Found by** a check of the fixes to catch-up, which a model ran.
- **It showed** as a warning, after which versions that were to be kept for a month went within minutes.
- **Cause.** The fix for [a needless refusal](old-backup-refused-after-released-hold.md) let recent copies pass.
- **Fix.** That fix is undone.
- **Test.** `TestARestoreRefusesToDropAnEarlierReleasesRecentCopies`.
- **Cost.** The needless refusal is back.
