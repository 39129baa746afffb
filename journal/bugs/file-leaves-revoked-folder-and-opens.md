# file-leaves-revoked-folder-and-opens

- **Found by** an independent check of imports, which a model ran.
- **It showed** when a person took `payroll/` out of the share, and a file that was then moved or merged out of it was served.
- **Cause.** A new id got its old id's pins, and its old folders' walls and level, but nothing for those folders' pins.
- **Fix.** It keeps a wall against whoever was revoked from a folder that it has left, couldn't read the text, and would now.
  A revoked parent stands for that parent's viewers. The id remembers the folder (the derived key `q1`), so a second move is judged too.
- **Options.** Withholding the new parent would close a file, or a merge's host, to everybody for one person's sake.
  A wall for every pin would list each leaver on each moved file.
- **Tests.** `TestTextThatLeavesAFolderLosesJustThoseWhoWereRevokedFromIt`, `TestAFoldersRevocationOutlivesTheOldIDsRowsUntilItIsLifted`,
  and for the other side `TestMovesThatGiveNothingBackKeepNoWall`.
- **Cost.** If a whole group would regain the text, or more than 32 of its members, the wall is against the group. Until it is lifted, it also holds
  for members who have another grant. A write that moves text to new readers from a folder with a revoked group may read all memberships once.
- **Not covered.** A row that refiles the same id is its source's grant. A catch-up that only restricts doesn't bring in the old cluster's `q1` keys.
