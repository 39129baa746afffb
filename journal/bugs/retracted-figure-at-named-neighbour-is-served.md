# A retracted figure was served at a named neighbour

- **Found by** an independent check of [repeated shifts](repeated-shift-spreads-retraction-night-by-night.md), which a model ran.
- **It showed** when a new figure turned a record's sentence into one that was retracted from the id in its `moved_from`.
- **Cause.** An edit of figures alone skipped the old id's marks.
- **Fix.** The marks are asked about every edit.
- **Test.** `TestANewFigureThatMakesARetractedSentenceIsHeldBack`.
- **Cost.** Such an edit reads the marks and the stored text, if its old id has retractions.
