# Form letters stalled the version store

Found by an independent check of loads, run by a model.

**How it showed.** Other retractions timed out while 25,000 files took text from one.

**Cause.** Each load of the giver's record copied its lists of takers, and each transfer searched them.

**Fix.** Loads share the lists, and transfers are added by a map.

**Test.** `TestTheWorkForATakerDoesNotGrowWithTheOthers` counts the bytes allocated.
