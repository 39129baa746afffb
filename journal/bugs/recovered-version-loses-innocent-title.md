# A version that catch-up recovered lost an innocent title

- **Found by** an independent check of the fixes to catch-up, which a model ran.
- **It showed** where a metadata value quoted its retracted chunk.
- **Cause.** Merging drops the title's check so that a gateway erases the value. That gateway found the chunk blank, and doubted the title.
- **Fix.** The recovered text already lacks the value, so the survivor's check is kept.
- **Test.** `TestARecoveredVersionKeepsATitleThatWasCleared`.
- **Cost.** None.
