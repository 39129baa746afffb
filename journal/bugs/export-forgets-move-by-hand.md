# An export forgot that a person had moved a document

**Found by** an independent check of exports, run by a model.

**How it showed.** In the cluster that imported the export, the feed moved the document back to its open folder.

**Cause.** The export had a plain `parent`, which became the importing source's, and no row for a revoked parent.

**Fix.** It has `parent_pinned` and `parent_revoked`. The load makes a pinned move under its own name, and then hands the row to the source `exported-ends`.
From protocol 7 the store treats that source's parents as a person's: a feed takes one over by naming the same folder.

**Not chosen.** Loading the move as a person's would let an old export undo a later move. Marking every parent that a person has set would change each row for a program that
files by the API, so a parent that holds back no source's row is still plain. In the new cluster the importing source may move that one.

**Test.** `TestAFeedPlacesADocumentAlikeInTheClusterOfAnExport` runs the same nights in both clusters. `TestEachExportRepeatsAPersonsLatestPlacement` and `TestAnOldExportUndoesNoLaterPlacement` cover repeated exports.
