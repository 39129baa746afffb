# A confined key shed another's level under a folder of its own

**Found by** an independent check of search, run by a model, in 1,000 random sequences.

**How it showed.** The key moved its folder from another's into its own, gave that the same level, moved a document up into it, and lowered it. A user without clearance then read the document.

**Cause.** A folder that the document stayed under counted as beyond the key's reach, even if it was the key's own. Walls and `requires` went likewise if the other's folder lay under the key's. A copy to a new id made no such check at all.

**Fix.** Only a folder with none of the key's own at or above it stands in for a restriction that is left, in a move or a copy.

**Test.** Two more sequences in `TestNoStepsOfAConfinedKeyShedAnothersRestriction`, and `TestAConfinedKeyLowersOnlyItsOwnFoldersLevelAtANewID`.
