# A recovery cut an archive's `--keep` to seven days

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** in what `archive start` said after the manual's steps.
- **Cause.** Only the old cluster had the periods.
- **Fix.** `archive start` saves them in the archive, and reads them there.
- **Test.** `TestAnArchiveRemembersHowLongItIsKept`.
