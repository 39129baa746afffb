# A folder whose name was refilled lost its revocation

- **Found by** the check of imports, which a model ran.
- **It showed** when `payroll/` became `payroll-2026/` and a new `payroll/` got a file: all staff read the old files.
- **Cause.** Folders were paired only if the old one was left empty and the new one was unknown.
- **Fix.** A folder is paired with one that takes most of its files, and is made mostly of them. See [the options](../links-between-files.md).
- **Test.** `TestAFolderKeepsItsWallsHoweverItsRenameIsImported`.
- **Cost.** Moving most of a folder's files to a new one walls that whole folder.
