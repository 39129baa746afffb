# catch-up-wall-misses-what-moved-out

**Found by** an independent check of the operator's tools, which a model ran.

**How it showed.** Walls reached a folder and a group, but not what a sync had taken out of them here.

**Cause.** Those had kept only the backup's walls.

**Fix.** They get the old cluster's new walls and levels, as a person's, and these are listed. See [catching up late](../catching-up-late.md).

**Test.** `TestCatchingUpAfterASyncHidesWhatCatchingUpBeforeItDoes`.

**Cost.** One more scan of the survivor. A person who took something out on purpose must lift those walls.
