# short-retracted-sentence-in-metadata

**Found by** the check of the index, which a model ran.

**How it showed.** A value that was a retracted sentence of under 12 letters was served for good.

**Cause.** Such a sentence had no mark.

**Fix.** It has one, which is found only as a whole sentence: in titles and values, and in chunks too if it has two words.

**Test.** `TestAShortSentenceIsFoundOnlyAsAWhole`.

**Cost.** Two new kinds of mark. Sentences of under five letters, and those that 0.1.2 retracted, have none.
