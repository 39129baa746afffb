# A merge opened text, depending on the shape of the rows

- **Found by** a check of the fixes to merges, which a model ran.
- **It showed** when either document had a viewer of its own, or the old id looked like a path.
- **Cause.** Only the two folders were compared, and a feed's id was taken to name a directory.
- **Fix.** All the readers of both are compared. See [the options](../a-feeds-move.md).
- **Test.** `TestAFeedsMoveToAnIDInServiceOpensNothing`.
- **Cost.** A host's own viewers may be revoked, and are then listed by `picket lift`.
