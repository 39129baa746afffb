**Outdated:** mended by [departures](../departures.md).

# A file that is put back keeps its wall if its first folder has moved

This is still open.

**Found** by an independent check of the fixes, run by a model.

**How it shows.** A member of a revoked group, who had read the file by another group, stays walled off, though the folder's new place has the same viewer as its old one.
The wall is listed for `picket lift`.

**Cause.** The fix for two leaks compares the names of the folders above, and not their viewers.

**Tried.** The digest of viewers for [the plain return](put-back-file-keeps-revoked-groups-wall.md) mended this too. It leaked, and was undone.
