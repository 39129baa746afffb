# A renamed picture failed every import with a key for documents alone

- **Found by** an independent check of the register of files without text, which a model ran.
- **It showed** as an error each night, about a file that no import would load.
- **Cause.** Every move whose restrictions the key couldn't copy failed the import.
- **Fix.** The register keeps a move to an id without text until a key can make it. The import fails only if the file gets text first, or a folder moves.
- **Test.** `TestARenamedPictureWaitsForAKeyThatMayMoveItsWalls`.
- **Cost.** The field `owed` in the register. Each import tries the move again, and lists it.
