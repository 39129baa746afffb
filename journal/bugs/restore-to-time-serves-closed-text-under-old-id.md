# A restore to a time served closed text under a feed's old id

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** as text that had expired, or was retracted, under its new id.
- **Cause.** The old id's withdrawal was undone like a deletion.
- **Fix.** It is listed if the list restricts any later id of that document.
- **Test.** `TestARestoreToATimeRevivesNoOldIDOfWhatExpiredLater`.
