# Move by put sheds wall and level

Found by an independent check of loads, run by a model. A move through `PutDocuments` was served without its wall and level, and no later import mended it.

**Cause.** Only the importer sent `CopyRestrictions`.

**Fix.** The rule for those copies is now in package `feedmoves`, and the gateway sends them before the put unless the caller has.

**Test.** `TestAPutsMoveCarriesWallsToItsDocumentAndNoOther`.
