# An empty subfolder lost its wall in a rename

- **Found by** the check of imports, which a model ran.
- **It showed** when the next file in that subfolder was served to the walled user.
- **Cause.** Only the folders above a moved file were paired.
- **Fix.** Every subfolder that is on disk, or had a file under any name of the folder, is paired too. See [the options](../links-between-files.md).
- **Test.** `TestAnEmptySubfolderKeepsItsWallThroughRenames`.
- **Cost.** None. A subfolder that never had a file, and isn't on disk, is still unknown.
