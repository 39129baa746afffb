# A purge missed the file that a part had been split off under 0.1.2

- **Found by:** An independent check of upgrades, which a model ran.
- **It showed:** A purge of the part said "Erased" and asked nothing. A kept version of the file that it came from had all of its text.
- **Cause.** The upgrade made links only of moves. A transfer of 0.1.2 has sentences but no version numbers, and was left out.
- **Fix.** Each transfer becomes links between the versions that may have given and taken it (`store/versions/upgrade_parts.go`). A purge asks about them.
- **Test.** `TestAPurgeFindsTheGiverOfAPartThatRelease012SplitOffButNotOfACopy`, and the twin `TestAnActReachesThePartsThatRelease012Recorded`.
- **Cost.** Nothing says when the text left, so `--also` erases all of the giver's versions before the one that it had at the upgrade.
