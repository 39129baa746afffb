# correction-after-doubtful-stop-is-held-back

- **Found by** a check of retractions, which a model ran.
- **It showed** thus. A correction after "Ltd.", "Mr." or an ellipsis was held back until all of its file was reinstated.
- **Cause.** The sign may end a sentence or a cell, so what precedes it has a mark.
- **Fix.** It is still held back, but as a question, which one release answers: [the rule for text in doubt](../text-in-doubt.md).
- **Test.** `TestTextThatMayBeRetractedIsListedAndServedForGoodAfterOneRelease`.
