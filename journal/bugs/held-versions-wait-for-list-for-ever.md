# Held versions that waited for a list were never copied from the archive

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** as a cluster that was released with no gap, had the hold, and could not read the version. The old cluster had purged the document, put it again and held it, and a line of the list was left.
- **Cause.** `restrictThrough` moved past the entries whose held versions `copyHeld` had put off.
- **Fix.** The source keeps that place, as `held_after`, and each later run reads from there for `copyHeld` alone. Not moving on at all would list again the lines that the operator has deleted. If those entries are gone by then, the command says so.
- **Left.** The purge's line is refused while the later hold is in place, so the operator deletes it, or releases the hold for it and places that again.
- **Test.** `TestAHeldVersionThatWaitedForAListIsCopiedFromTheArchive`.
