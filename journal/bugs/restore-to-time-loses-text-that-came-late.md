# A restore to a time lost text that came late

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as a missing document and held version, both of which the archive had.
- **Cause.** The replay stopped at the time, before the entry that brought their content.
- **Fix.** It reads on while content is owed, for the versions that it had withdrawn for want of it.
- **Test.** `TestARestoreToATimeHasTextThatReachedTheArchiveLater`.
