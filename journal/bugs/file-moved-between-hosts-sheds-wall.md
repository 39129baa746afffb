# A file that moved between hosts shed its wall

- **Found by** an independent check of moves between files, which a model ran.
- **It showed** when the new host imported first. The file was served to the walled user until the old host imported.
- **Cause.** A folder on another host counted as unchanged, so the move passed for a copy. A scan wasn't followed in either order.
- **Fix.** Such a copy passes on what a move does, as a listed guess. The old document is left to its own host. Text that a file of this host has too is taken to be from that file, so only the first use of another host's template is closed. Keeping the file out until the other host has imported was rejected: it would hide every open copy too.
- **Test.** `TestWhatMovesBetweenHostsIsWalledWhicheverImportsFirst`, `TestARetractedClauseFromAnotherHostIsNotServed` and `TestOnlyTheFirstCopyFromAnotherHostIsClosedAndItStaysLifted`.
- **Cost.** A true copy of restricted text from another host stays closed until it is lifted. Loading any copy from there needs the scope `permissions`.
- **Open.** Text that a file of this host has too gets nothing from the other host's file [until that host's next import](template-on-other-host-walls-whole-folder.md).
