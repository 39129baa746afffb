# A picture that left a walled folder lost the wall

- **Found by** an independent check of files without text, which a model ran.
- **It showed** when a TIFF or `.doc` was moved or converted out of a walled folder. Its text was served to the walled user.
- **Cause.** `--folders` gave a parent only to files of the kinds that are read, so the old id lay in no folder.
- **Fix.** Pictures, workbooks and unread documents get a parent too, as do folders that have nothing else.
- **Test.** `TestAPictureKeepsTheWallOfTheFolderThatItLeaves`.
- **Cost.** One row of permissions for each such file.
