# An export forgot that a person had moved a document

**Found by** an independent check of exports, run by a model.

**How it showed.** In the cluster that imported the export, the feed moved the document back to its open folder.

**Cause.** The export had a plain `parent`, which became the importing source's, and no row for a revoked parent.

**Fix** for a revoked parent. It has the row `parent_revoked`, which loads as a person's revocation. The store is unchanged.
`TestARevokedParentHoldsBackTheSameFeedInTheClusterOfAnExport` was seen to fail without it.

**Cost.** In a cluster that syncs one export after another, a later export's new parent for that document is held back for `picket lift`, as a viewer's new grant is.

**Still open** for a move. Importing the export under a source that no feed has avoids it, since a feed doesn't move what another source has placed.

**Tried, and undone.** The export had the rows `parent_pinned` and `parent_revoked`, and the load handed such a parent to the source `exported-ends`, which the store treated as a person.
That broke a cluster that [syncs one export after another](later-export-leaves-pinned-parent.md).

**Tried next.** The parent stayed the importing source's, and was pinned in place, but only by `import`. That mended the script, and let a cluster sync one export after another.
But the feed still moved the document if the export had been loaded by `sync`, or if its row was missing for a night. And a cluster that began with an `import` held back a later export's move.

**Why.** Once the feed has moved the document back in the first cluster, its export can be the feed's old file, row for row. The second cluster must obey one and hold back the other.
So a fix needs a mark on every export, or the first cluster's memory of pins that have ended.

**Not chosen.** Loading the move as a person's would let an old export undo a later move. Marking every parent that a person has set would change each row for a program that
files by the API.
