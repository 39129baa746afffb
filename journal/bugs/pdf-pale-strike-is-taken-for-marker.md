# A pink line through large type struck nothing out

**Found** by an independent check of the fixes to file formats, run by a model. The fix for markers had caused it.

**Cause.** Any pale line of a few pixels was a marker, whatever the size of the type.

**Fix.** A marker is at least a fifth of an em wide.

**Test.** `TestAPaleLineThroughLargeTypeIsAStrike`.
