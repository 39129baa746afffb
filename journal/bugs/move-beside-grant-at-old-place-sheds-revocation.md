# A move shed a revocation if its load opened the old folder too

**Found** by an independent check of the fixes, run by a model. 0.3.0 has it too.

**How it showed.** One small sync moved a document to a folder that its revoked viewer views, and opened the old folder to him. He read it. A large load kept him out.

**Cause.** A small load grants before it moves, so he seemed to have read it at the old place.

**Fix.** A write's first grants at the folders that a thing leaves count as later than its departure. A folder that stays above it is read as it is, and so is a viewer with an end there.

**Test.** `TestAViewerWhomAFolderGetsInTheWriteThatLeavesItNeverReadThere`, seen to fail. Two beside it show where nothing changes.

**Cost.** As in a large load, a group that the same write adds to both folders is new, so a moved document that excludes a group gets a listed wall.

**Still open.** The same by [a new membership](move-beside-joining-at-old-place-sheds-revocation.md). By the code, a viewer whose rows there had gone and come back is no newcomer either.
