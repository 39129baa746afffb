# Moved folders multiplied their departures

A model found it.

**How it showed.** Sixteen empty folders, four with a grant that ends, were moved through one another. After 150 moves one took seconds, and after 200 revocations were refused.

**Cause.** A moved folder copied each departure above it, with other viewers. Copies that had come by different routes were all kept, and each was compared with all the others.

**Fix.** An object keeps an exclusion only in departures that no other is as strict as. Past 32 routes those become one, which admits only whom all did (`../what-a-move-writes.md`).

**Test.** `TestFoldersThatMoveThroughOneAnotherKeepFewDepartures`, `TestAUserWhomEveryRouteAdmitsByAnotherGroupStillReads` and `TestJoinedRoutesLetNobodyIn`.
