# A large load walled a reader off from a file that stayed inside its folder

**Found** by an independent check of the fixes, run by a model. It was a regression, and was never released.

**How it showed.** A large load moved a file into a subfolder, and gave the folder a new group. A member of a group that was once revoked there lost the file, which she viewed in her own name.

**Cause.** Since [a move is judged by its departure](large-load-judges-move-by-later-place.md), the new group was a newcomer at the old place, and a viewer at the new one.

**Fix.** A folder that was above the text before the load, and still is, is read as it is now on both sides. One above a folder that the load moves too may be new, and keeps its date.

**Test.** `TestALargeLoadsGrantAboveBothPlacesMakesNoWallUnlessTheOldOneCameThereWithIt`, seen to fail.
