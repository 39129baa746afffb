# A renamed giver counted as deleted

- **Found by** an independent check of moves between files, which a model ran.
- **It showed** when a walled clause was pasted into three files, and its own file was then renamed and edited as the clause was cut. The three got no wall.
- **Cause.** Any file that left its id and lost some text of its own counted as deleted, and what a deleted file shares is taken for a footer.
- **Fix.** A file is deleted only if it lives on in no other: renamed, split, merged or saved under a new name before. One that turns up in a later import passes on its walls then. A taker that is renamed at the cut neither gains nor loses the clause.
- **Test.** `TestAPastedClauseBringsItsWallHoweverItsFilesAreRenamedAtTheCut`.
- **Cost.** A deleted file that has four sentences of its own in a new one counts as edited, which closes [a few more files](../links-between-files.md#what-the-guesses-hide).
