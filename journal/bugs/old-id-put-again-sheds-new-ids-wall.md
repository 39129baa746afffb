# After a restore, a feed's old id that was put again shed its new id's restrictions

**Found by** an independent check of restores, run by a model.

**How it showed.** A feed renamed a to b, and b got a wall, an expiry or a closed folder. After a restore to before the move, or a late catch-up, an import of the earlier file served the text under a.

**Cause.** Reads judge an old id by its present ones, which come from links, and a list of restrictions repeats no link. It only withdrew a. For walls this was a regression: they had been copied to old ids before.

**Fix.** `internal/backup/restrictions_lost_moves.go` lists the new id's denials and expiry for the old id. Where its folder or grants differ, or for a split, it records the move as lost, which gives present ids and nothing else.

**Test.** `TestAnOldIDThatIsPutAgainAfterARestoreKeepsItsNewIDsRestrictions`.

**Not done.** Copying the link itself would make the move count as loaded. Recording every move as lost would close every renamed document to all, since a list leaves out the new id's grants.
