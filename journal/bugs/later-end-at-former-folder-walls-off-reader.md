# A later end at a former folder walled off a reader

**Found by** an independent check of moves, run by a model.

**How it showed.** A user got a temporary grant on a folder that a document had left, and was walled off from it at its next move.

**Cause.** An origin was judged by its present ends and revocations.

**Fix.** That of [change-of-former-folder-lifts-end](change-of-former-folder-lifts-end.md).

**Test.** `TestANewcomersExclusionAtAFormerFolderHoldsOnlyForWhatLayThereSince`.

**What is left.** One who had a row at the folder before the document left, and is revoked there later, still gets a listed wall.
