# A confined key shed an outer folder's wall

Found by a model that was mending moves.

**How it showed.** A key with a prefix and the scope `lift` moved its document out of another's folder, and the user whom that walls off read it.

**Cause.** The store knew only the key's scope, and not which folders are its own.

**Fix.** A move that leaves another's folder keeps its restrictions, and the key can't lift a wall or limit that was kept from there.

**Test.** `TestAConfinedKeyShedsOnlyItsOwnFoldersWalls`.
