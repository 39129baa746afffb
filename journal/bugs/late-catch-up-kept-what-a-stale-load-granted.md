# A late catch-up kept what a stale load had granted

A model found it, in a check of release 0.4.0.

**How it showed.** Tuesday's export added Ana to a group, and Wednesday's took her out. Monday's backup was restored, Tuesday's export synced, and all the old disks caught up with. The list didn't name her, and she read on.

**Cause.** The list compared only the backup with the old cluster's last state, in which she was absent at both ends. Whatever differed only here counted as later. A copy of Tuesday's file, with its new date, even made Wednesday's stale.

**Fix.** Such a row is contested ([the decision](../a-write-here-is-not-the-later-one.md)). Notes are ordered by their files' content before their dates.

**Test.** `TestAnEarlierExportThatIsLoadedBeforeACatchUpOpensNothing`, `TestWhatBothClustersHaveWrittenGoesTheStricterWay`.
