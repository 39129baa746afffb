# After an export and import, a feed postponed the end of a person's own grant

**Found by** an independent check of exports, run by a model.

**Cause.** An end got a row of its own only if a person had set it on a feed's grant. Any other became the importing source's.

**Fix.** Every end that a person has set gets that row.

**Test.** `TestAFeedPostponesNoExportedEndThatAPersonSet`.
