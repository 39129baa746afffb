# A catch-up skipped a version under a second hold

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** as a catch-up that repeated the hold, exited with 0, and left its version unreadable. The restored cluster had released the first hold, and dropped the version.
- **Cause.** `copyHeld` looked only at kept records that the old cluster had changed since the backup.
- **Fix.** If a document has another hold there, the kept records that were dropped here count too (`keptThere`).
- **Left.** An archive's later entries have neither those records nor their text, so only a catch-up from disks brings such a version back.
- **Test.** `TestAKeptVersionThatWasDroppedHereIsWantedOnlyForAHoldThatIsNewThere`.
