# removed-damaged-file-opens-renamed-folder

Found by an independent check of purges and moved clauses, which a model ran.

**How it showed.** A walled folder was renamed in the night in which its only file was damaged. Once that was removed, the folder's new files were served without the wall.

**Cause.** The folder only waited, and the next import had no sign of the move.

**Fix.** A new folder gets the walls of one that has gone, as a listed guess, if its damaged file is called like one of that folder's.

**Test.** `TestAFolderThatMayBeARenamedOneKeepsItsWallIfItsDamagedFileIsRemoved`.

**Cost.** An unrelated folder may get them, until they are lifted.
