# A restore's advice moved the time forward

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as the mistake that the first time was chosen to undo.
- **Cause.** The advice always named the end of the sound log.
- **Fix.** It names the earlier of the two, and the same cluster takes that command.
- **Test.** `TestAdviceOnAGapNamesNoLaterTimeThanWasAskedFor`.
