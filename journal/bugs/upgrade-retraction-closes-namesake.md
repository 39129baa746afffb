# Retracting an old id closes a file that took a deleted name under 0.1.2

It is now [a question](../upgrade-to-traces.md), which one release ends.

- **Found by** a check of the fixes to links between files, which a model ran.
- **It showed** when, under 0.1.2, quill.md was renamed to scan.md, that was deleted, and an unrelated file took the name. After the upgrade, retracting quill.md retracted that file.
- **Cause.** That release's put writes over the only sign that the file was deleted.
- **Tried.** Two clusters of 0.1.2 were backed up, and their records compared. In one scan.md was deleted and replaced, and in the other it was rewritten in place. Both have the same move, version number, first id, digest and sketch, and the same keys for permissions. Of the documents' records only a revision differs, as it would after any other write.
- **Why it still closes.** In the second history the retraction must reach scan.md. Ending the link wherever the two texts are unrelated would serve a retracted file that had been edited often enough. With `--keep-superseded` a rewrite leaves a copy and a deletion none, but nor does a rewrite from before the setting, or one whose time is up. So the guess closes, and the retraction names what it has reached.
- **Now.** What follows such a link is provisional. The script demanded that the file be served at once. `TestARetractionThatFollowsAnEarlierGuessIsAQuestion` replaces it.
