# move-out-of-revoked-folder-times-out

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when 1,000 files with viewers of their own left a folder with one revocation, for one with 2,000 viewers: the import timed out.
- **Cause.** Verdicts were kept by each file's viewers, so every file read every reader's groups again.
- **Fix.** A request finds once who might regain the text. For each file it only counts how many of those its own viewers cover.
- **Test.** `TestTheReadsOfAMoveGrowWithFilesPlusViewers`.
- **Cost.** A request holds those folders' viewers and their groups in memory.
