# earlier-source-keeps-deleted-row-served-for-good

**Found by** a model that tested the gate for feeds.

**How it showed.** Claims were first loaded as the source `migration`. No sync of `claims` could withdraw one after that. The gate had brought this.

**Cause.** Any other source that had the same text kept a document in service, though it would never speak again.

**Fix.** Only a source that took the document up later keeps it. An earlier one that still lists it brings it back with its next load.

**Test.** `TestASourceWithdrawsWhatAnEarlierOneHadToo`.
