# interrupted-import-hides-for-good

- **Found by** the check of imports, which a model ran.
- **How it showed.** An interrupted import's temporary walls stayed once the next night's rows differed.
- **Cause.** They were named after the rows' digest.
- **Fix.** The editions of one export form a series, whose walls share a name. Another import that finds them lists them for `lift`.
- **Test.** `TestAnInterruptedImportsTemporaryWallsComeDownOrAreListed`.
- **Cost.** Notes have format 3. A series that was once written in steps reads the store at every import, until a sync.
