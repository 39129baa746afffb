# An export forgot that a person had moved a document

**Found by** an independent check of exports, run by a model.

**How it showed.** In the cluster that imported the export, the feed moved the document back to its open folder.

**Cause.** The export had a plain `parent`, which became the importing source's, and no row for a revoked parent.

**Still open.** Importing the export under a source that no feed has avoids it for a move, since a feed doesn't move what another source has placed.

**Tried, and undone.** The export had the rows `parent_pinned` and `parent_revoked`, and the load handed such a parent to the source `exported-ends`, which the store treated as a person.
That broke a cluster that [syncs one export after another](later-export-leaves-pinned-parent.md).

**Not chosen.** Loading the move as a person's would let an old export undo a later move. Marking every parent that a person has set would change each row for a program that
files by the API.
