# A suspension missed a renamed account

A model found it.

**How it showed.** The directory renamed ana to anna. A suspension and a wall of `user:ana` then succeeded in silence, and she read on.

**Cause.** Restrictions were copied once, at the rename.

**Fix.** The connector links the two names, as SCIM does, and the store repeats later restrictions in the same write. A wrong guess: that the link could be written with the rename. While the old name was still in a directory's group, as its own or as a newcomer's, that group's denies became the new name's own walls for good. The test of kills found that. A link now begins after the old name has left, and ends before anybody claims it. A second reading found that a wall written between the pass's listing and the link was lost, and that a name was linked to every account that had ever had it. The first link now copies too, and only the last holder is remembered.

**Test.** `TestARestrictionOfAFormerNameFollowsItsAccount`, `TestARestrictionDuringARenameIsNotLost` and `TestAFormerNameStandsForItsLastHolder`, in `directory/names_test.go`.
