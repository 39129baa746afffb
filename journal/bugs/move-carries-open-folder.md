# move-carries-open-folder

- **Found by** the check of imports, which a model ran.
- **How it showed.** A public file that was merged into a confidential one gave it its open folder.
- **Cause.** A parent, which grants, was carried over every guessed move.
- **Fix.** Only an exact link carries a parent. Others carry the folder's walls and level.
- **Test.** `TestAGuessedLinkGivesAFoldersWallsAndNoneOfItsGrants`, `TestAHostIsWithheldOnlyIfItWouldShowWhatWasFiledAway`.
- **Cost.** A file that a row or a person had placed, and that is renamed and edited, lies in no folder until its feed names it or someone lifts that.
