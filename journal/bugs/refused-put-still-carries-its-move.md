# A refused put still carried its move

**Found by** an independent check of moves, run by a model.

**How it showed.** A put was refused for one line's missing `source_version`, and another line's move walled an unrelated document.

**Cause.** The restrictions are copied before the put, and only a wrong `expected_version` was foreseen.

**Fix.** The gateway refuses first for every conflict that `foresee` knows. Merely leaving out the copy would
leak if the store took the put after all.

**Test.** `TestAPutsMoveCarriesWallsToItsDocumentAndNoOther`.

**What is left.** A put that fails for an outage, or for a write that overtakes it, has still copied the restrictions.
