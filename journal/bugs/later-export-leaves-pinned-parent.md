# A later export left a parent that an earlier one had pinned

**Found by** an independent check of the fixes, run by a model. No release had it.

**How it showed.** A cluster synced each night's export. It went on serving a document that a person had since taken out of its folder, and said that it was in step.

**Cause.** The fix of [export-forgets-move-by-hand](export-forgets-move-by-hand.md) took a pinned parent from the syncing source. Once the pin had ended in the
first cluster, the export had a plain row or none, which could neither move that parent nor remove it.

**Fix.** That fix is undone, and its bug is open again. The stale feed that the pin must hold back and the later export that must pass have the same source and the same rows.
Only a mark on every export could tell them apart, which is a new format. Keeping the source beside the pin would mend the removal, and not the move.

**Test.** `TestEachExportRepeatsTheLatestPlacement`.
