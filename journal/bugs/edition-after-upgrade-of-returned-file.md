# The edition of a file that had returned under 0.3.0 was served

Found by an independent check of loads, run by a model.

**How it showed.** A retracted file was away and came back under 0.3.0. The first import after the upgrade found another in its place, and served that.

**Cause.** [The fix for such a return](edition-of-returned-retracted-file-is-served.md) relies on a record that 0.3.0 didn't make, so the file seemed to have been gone for long.

**Fix.** A root's history says since when returns are recorded. A retracted file that was cut before that vanishes once more, in the first import that misses it, unless a person has answered for it.

**Test.** `TestARetractedFileThatTheLastReleaseMissedMayHaveReturned`.

The history of 0.3.0 dates the last import that missed a file, but not the last import, so it can't show that a file has stayed away.

**Cost.** In that one import, innocent new files in the folder of any retracted file that was deleted are held back and listed.
