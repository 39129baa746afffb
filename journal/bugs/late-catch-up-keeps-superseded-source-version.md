# late-catch-up-keeps-superseded-source-version

**Found by** a model.

**How it showed.** Version 2 was loaded after a restore. The catch-up found version 3 on the old disks, listed nothing, and version 2 was served.

**Cause.** `mustWithdraw` compared no source versions.

**Fix.** It does (`backup/restrictions_feeds.go`).

**Test.** `TestALateCatchUpWithdrawsWhatTheOldClusterHasOutdated`.
