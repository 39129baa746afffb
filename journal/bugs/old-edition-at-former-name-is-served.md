# An old edition at a file's former name is served

- **Found by** an independent check of old editions, which a model ran.
- **It showed** when a handbook was renamed, lost a paragraph to a closed folder, and was restored under its first name.
- **Cause.** Text that a name once had was left to its own history, which had only the rename.
- **Fix.** A name that a file has moved from counts as new for [the rule for old editions](../old-editions.md).
- **Test.** `TestOldEditionsAreClosedAndNoOthers`.
