# A late catch-up forgets a walled scan

- **Found by** work on [catching up late](../catching-up-late.md), which a model did.
- **It showed** when a scan was imported and walled after the backup, and the restored cluster imported one picture of another root before `catch-up`.
  That exited with 0, and didn't name the scan. The scan was renamed, later got text, and was served without its wall.
- **Cause.** A page of the register of files without text was brought in only if this cluster hadn't changed it.
  All roots share the first page until it has 128 KiB.
- **Fix.** The registers are merged entry by entry, across their pages. The old cluster's entry counts if only that cluster has changed it.
- **Test.** `TestALateCatchUpKnowsTheOldClustersFilesWithoutText`, `TestRegistersMergeByEntryWhateverTheirPages`.
- **Cost.** Catch-up holds both registers in memory. Where both clusters have changed an entry, or the history no longer tells, this one's stays.
