# Later files waited beside one that waited

**Found** by an independent check of the fixes, run by a model.

**How it showed.** While a file waited because over 16 restricted ones had vanished from its folder, every later new file there waited too, until all were answered.

**Cause.** The vanished files' cuts [stayed undated](second-import-serves-file-that-waits.md) for the one that waited, so they vanished anew in each import.

**Fix.** [The waiting file's entry in the register names them,](../suspects-that-cannot-be-loaded-yet.md) and the cuts are dated.

**Test.** `TestOnlyTheFileThatCameAsOthersVanishedWaits`.
