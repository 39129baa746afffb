# undone-edit-stops-nightly-import

**Found by** a model.

**How it showed.** A standard paragraph was deleted from a letter and put back. Though no file had any restriction, every import then failed and loaded nothing.

**Cause.** A stale file was refused for any sentence that one or two others had, even if they served it to the same readers.

**Fix.** It is refused only if one of those is restricted, or the sentence isn't served to its readers already.

**Test.** `TestAnUndoneEditStopsNoImportUnlessItsTextIsRestrictedElsewhere`.
