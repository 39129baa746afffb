# catch-up-picks-older-folder

**Found by** the journal's own list, which a model wrote.

**How it showed.** Of two old histories, the one that was read last decided a document's folder.

**Cause.** Nothing ordered them.

**Fix.** Progress records each log's last time, and the later history's parent stays. The other folder still gives only its present walls. See [catching up late](../catching-up-late.md).

**Test.** `TestTheLaterOfTwoHistoriesPlacesADocument`.

**Cost.** None.
