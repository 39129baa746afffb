# A confined key couldn't lower its own folder's level on a moved file

**Found by** an independent check of search, run by a model. [An earlier fix](confined-lift-key-lowers-kept-level.md) caused it.

**How it showed.** After the import of a moved file, lowering its level was refused as kept from "an earlier folder".

**Cause.** A copy to a new id, and a move that is held back, kept a level without naming its folder.

**Fix.** Both name it. That alone let the key's folder pass for the origin of a level kept before 0.3.1, so such a level is first listed as of unknown origin.

**Test.** `TestAConfinedKeyLowersOnlyItsOwnFoldersLevelAtANewID` and `TestAConfinedKeysFolderDoesNotExplainALevelKeptByAnEarlierProtocol`. The move that is held back has none.
