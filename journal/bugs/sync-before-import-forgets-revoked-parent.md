# sync-before-import-forgets-revoked-parent

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when `payroll/` was taken out of `hr/`, `hr/` was renamed, and the sync ran before the import that moved a file out of `payroll/`.
- **Cause.** A revoked parent stood for its present viewers, and the sync had just moved those to the new name.
- **Fix.** While any folder has a pin, a folder remembers the viewers and parents that it loses (the derived key `q2`). A revoked parent stands for those too,
  except for whoever the revoked folder had itself.
- **Options.** Suspecting everybody if the parent has no viewers misses one that has kept some. Recording them at the revocation misses those of earlier releases.
- **Tests.** `TestARevokedParentCountsAfterItsOwnRowsHaveGone`, `TestAFoldersRevocationsHoldWhetherTheSyncOrTheImportComesFirst`.
- **Cost.** One key for each such row, which stays. Somebody who lost the parent long ago may get a wall too.
