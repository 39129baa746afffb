# A wall missed an old id that had a line of its own

Found by a model, from reading the code.

**How it showed.** An import had a move and a line for its old id. A later wall on the new id left the old one readable.

**Cause.** Such an id was taken for the rest of a split.

**Fix.** [The rule for old ids](wall-on-new-folder-misses-old-id.md) spares only an id whose line names it. Any other is closed, and listed.

**Test.** `TestAnOldIDWithALineOfItsOwnIsClosedAndListedUntilAPersonAnswers`.
