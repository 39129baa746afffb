# split-before-rename-escapes-retraction

Found by an independent check of purges and moved clauses, which a model ran.

**How it showed.** A paragraph left a file one night, and the rest was renamed the next. Retracting the old id left the paragraph in service.

**Cause.** Only the links of the id's last version were followed.

**Fix.** For an id that its file has left, a retraction, a hold and a purge follow the parts that any of its versions gave away.

**Test.** `TestARetractionNamesWhatAGuessClosesAndThatCanBeLifted`.

**Cost.** Retracting a deleted file also closes sections that left it long ago. The answer names them.
