# A bracketed sentence that followed a heading on one line shed its retraction

**Found** by an independent check of the fixes, run by a model.

**How it showed.** A tracked change had joined the two, and that chunk was retracted. A later version with another heading served the sentence.

**Cause.** They were joined with a space. With no stop between them, only some capitals begin a sentence that has its own fingerprint.

**Fix.** Where a sentence may begin at such a join, the reader writes a tab. That parts two fields, each with its own fingerprint, whatever their first letters.
It doesn't where a word or a number is cut, or a small letter follows, unless the first part has a heading's style, or is short Chinese or Japanese without punctuation.

**Test.** `TestASentenceThatATrackedChangeJoinsToAHeadingKeepsItsRetraction`, seen to fail. Three cases of `TestWordJoinsParagraphsAsAnAcceptedDeletionDoes` expect the tab for the space.

**Cost.** A name or a figure that follows such a join within a sentence has a tab before it. A small letter after a heading that has no such style is taken to go on with it, as in any text.
