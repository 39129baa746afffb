# A namesake in another root stopped a confined import

**Found by.** An independent check of clients and keys, run by a model.

**How it showed.** A new `notes.md` was denied for the sake of an empty or deleted one elsewhere.

**Cause.** The gateway took a new heir, or a provisional copy from a vacated id, for a change to the giver. Both only restrict the key's own file.

**Fix.** It allows both.

**Test.** `TestOnlyFilesWhoseTextCrossesRootsWaitForAnotherKey`.
