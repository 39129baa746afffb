# A hand-over couldn't be undone without its archive

- **Found by** an independent check of the fence's fixes, run by a model.
- **It showed** as the only copy of the data, which could never serve again.
- **Cause.** `archive stop` had to withdraw the archive's word that it has every write.
- **Fix.** `--lost` affirms that nothing will be restored from it.
- **Test.** `TestAHandOverWaitsForContentThatTheArchiveLacks`.
