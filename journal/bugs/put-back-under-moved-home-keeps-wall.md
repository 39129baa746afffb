# A file that was put back kept its wall if its first folder had moved

**Found** by an independent check of the fixes, run by a model.

**How it showed.** A member of a revoked group, who had read the file by another group, stayed walled off, though the folder's new place had the same viewer as its old one.

**Cause.** The fix for two leaks compared the names of the folders above, and not their viewers.

**Fix.** That of [the plain return](put-back-file-keeps-revoked-groups-wall.md), which compares viewers.

**Test.** `TestAReturnToAFolderThatHasMovedEndsTheWallUnlessThatAddsAViewer`, seen to fail.
