# A restored receipt named a clean backup

A model found it, in a check of release 0.4.0.

**How it showed.** After a restore, a purge's receipt named the very backup that was taken after the purge.

**Cause.** A restore forgot the purge's revision, and a backup's copy of its own record has none.

**Fix.** A purge keeps its point in each history that it was restored from, and a backup records where it began. Those of earlier releases are still named.

**Test.** `TestARestoredReceiptNamesOnlyTheBackupsFromBeforeItsPurge`.
