# An unrelated row of the same category was held back

- **Found by** an independent check of the fixes to fingerprints, which a model ran.
- **It showed** when another claimant's row shared one word, and a date, position or category in the first cell, with a retracted row.
- **Cause.** Any first cell was taken for the row's key.
- **Fix.** A date, a number below 1000, or words with no digit and at most one capitalised, are a vague key. If the retracted row has a name and a figure
  that no served row has, then such a key and one word don't hold back a row that names somebody else and shares no further cell of its own.
  Dropping vague keys was rejected: a surname looks like a category, so one changed cell would have served its flag.
- **Test.** `TestAnotherPersonsRowMayShareAVagueKeyAndAWord`, and `TestARowWithANewHandlerIsStillTheSameRow` for the other side.
- **Cost.** A flag of one word under a surname or a short number is served if the row's name and all its other own cells change at once.
  Rows without a name of two words or a figure, and a category with two capitals, are still held back, and listed.

This fix and its exceptions have since been replaced by [the rule for text in doubt](../text-in-doubt.md).
