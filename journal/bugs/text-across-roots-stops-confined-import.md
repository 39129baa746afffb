# Text that crossed roots stopped a confined import

**Found by.** An independent check of clients and keys, run by a model.

**How it showed.** Deletions, edits and walls of unrelated files were never loaded.

**Cause.** The plan named the other root's document, and the first refusal ended the import.

**Fix.** `Plan.Confine` leaves the linked files as they are, for an import with another key to find, and the rest is loaded. A first attempt passed the check's script, yet put the waiting file without its wall. Comparing with an unconfined key showed that.

**Test.** `TestOnlyFilesWhoseTextCrossesRootsWaitForAnotherKey`.
