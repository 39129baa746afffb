# A file that is put back keeps its wall if its first folder has moved

Open, with no attempt: it was found too late for a fix to be checked.

**Found** by an independent check of the fixes, run by a model.

**Cause.** The fix for two leaks compares the names of the folders above, and not their viewers. It was kept, since the leaks were worse. The wall is listed for `picket lift`.
