# catch-up-fails-on-lost-and-found

**Found by** an independent check of the operator's tools, which a model ran.

**How it showed.** Catch-up stopped at a disk's `lost+found`.

**Cause.** It read every folder.

**Fix.** It skips that one. See [catching up late](../catching-up-late.md).

**Test.** `TestLostAndFoundIsNotRead`.

**Cost.** None.
