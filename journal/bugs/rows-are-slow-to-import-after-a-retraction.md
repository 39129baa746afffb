# rows-are-slow-to-import-after-a-retraction

**Found by** an independent check of retractions, which a model ran.

**How it showed.** After a retraction, 16,000 rows took twice as long to import as CSV, and longer still as HTML.

**Cause.** The reading with plain bounds doubled the searches, which could also spend the budget and hold back innocent rows. All text was parsed again in search of its last stop.

**Fix.** Readings that fold alike share the costliest search. The last stop is looked for only as far back as a mark could reach.

**Test.** `TestAReadingWithOtherPunctuationCostsNoSecondSearch`.

**Cost.** Cells are still looked for in a second reading.
