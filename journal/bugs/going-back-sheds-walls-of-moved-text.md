# Moved text lost its walls when the permission store went back

An independent check found it, with the script of this name. A model ran that check.

**How it showed.** Renamed, renumbered and merged text was served to a user who was walled off from its old id.

**Cause.** A move is written to both stores. Imports take the version store's link as proof of the copy of restrictions.

**Fix.** `release` reads the links written since the last surviving permission change, and makes their copies again, in
order, as guesses.

**Test.** `TestMovedTextKeepsItsWallsWhenThePermissionStoreGoesBack`.

**Cost.** The copies grant nothing, and may close more than the originals did. A file that was both added and moved in the
lost time gets only what is repeated for its old id.
