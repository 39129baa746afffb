# A restore dropped the versions that had been kept since its snapshot

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** as a version that was to be kept for a year, and was erased.
- **Cause.** Only the first manifest's `keep_superseded` was looked at.
- **Fix.** Each entry has the setting, and a replay or an exact catch-up lengthens the new cluster's.
- **Test.** `TestVersionsAreKeptAsLongAsTheOldClusterCameToKeepThem`.
