# A confined key lowered a level that was kept from another's folder

**Found by** the model that mended [the same for walls](confined-lift-key-sheds-outer-wall.md).

**Cause.** A kept level didn't record its folder. Trying other sequences showed three more ways, which shed walls and `requires` too:
put the same restriction on a folder of its own, move there, and lift that; move its folder out, and then the document out of that; repeat the restriction on the document, move it, and rename it.

**Fix.** A level's pin lists the folders that it was kept from, whatever is set over it. A confined key's own folders never stand in for another's, and origins follow later moves and renames.

**Test.** `TestNoStepsOfAConfinedKeyShedAnothersRestriction`, which failed in 14 of its 24 cases, and `TestAConfinedKeyLowersALevelAsFarAsItIsItsOwn`.

**Not tried.** Those sequences with an end, a revocation or `inherit false`.
