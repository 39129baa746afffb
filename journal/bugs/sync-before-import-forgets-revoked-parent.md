# sync-before-import-forgets-revoked-parent

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when `payroll/` was taken out of `hr/`, `hr/` was renamed, and the sync ran before the import that moved a file out of `payroll/`.
- **Cause.** A revoked parent stood for its present viewers, and the sync had just moved those to the new name.
- **Fix.** The revoked parent isn't consulted. The file is [withheld](../revocations-of-folders.md) if its new place has any reader that the old one lacks.
- **Test.** `TestARevokedParentCountsAfterItsOwnRowsHaveGone`.
- **Cost.** That includes readers whom the revoked parent never had.
