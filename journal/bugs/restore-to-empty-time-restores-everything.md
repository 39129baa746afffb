# An empty `--to` restored everything

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as the mistaken grant that the restore was to undo.
- **Cause.** The command looked at the value, and not at whether the flag was given.
- **Fix.** It is refused, like any other bad time.
- **Test.** `TestARestoreToATimeHasTextThatReachedTheArchiveLater`.
