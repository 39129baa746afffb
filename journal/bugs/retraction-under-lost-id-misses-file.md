# A restriction under the old cluster's id missed a file that both had moved

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as an acknowledged retraction or wall, with the file still served.
- **Cause.** The two ids were joined only in the version store, and by `moved_to`, which a feed never sets and a newcomer clears.
- **Fix.** Both clusters' links are followed from the backup's version, and the lost ids become old ids in both stores.
- **Test.** `TestARestrictionUnderALostIDReachesWhatBothClustersMoved`.
- **Left.** An id that this cluster has a document for is only named.
