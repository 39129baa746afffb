# A merge took walls-only links for readers

- **Found by:** An independent check of the fixes to feeds and fingerprints, which a model ran.
- **It showed:** Someone who was in the old id's group or folder only for its walls read the merged text.
- **Cause.** The comparison of readers used the walks that are made for walls.
- **Fix.** It follows only memberships and parents that grant, for feeds and for files.
- **Test.** `TestAMergeCountsOnlyRowsThatGrantAmongTheOldIDsReaders`.
- **Cost.** One more read for each membership and folder that a merge compares.
