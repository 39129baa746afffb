# correction-after-list-or-hard-space-is-held-back

- **Found by** a check of retractions, which a model ran.
- **It showed** thus. A corrected figure after "A,B,C", "n=120, p=0.03" or "Policy.PDF" was held back until all of its file was reinstated.
- **Cause.** The sign may end a sentence or a cell, so what precedes it has a mark.
- **Fix.** It is still held back, but as a question, which one release answers: [the rule for text in doubt](../text-in-doubt.md).
- **Test.** `TestTextThatMayBeRetractedIsListedAndServedForGoodAfterOneRelease`.
