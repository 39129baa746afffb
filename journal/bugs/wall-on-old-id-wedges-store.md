# wall-on-old-id-wedges-store

- **Found by** the check of the stores, which a model ran.
- **How it showed.** After 40 nights of splits and merges, a wall on a file's first id stopped the permission store, also after a restart.
- **Cause.** Forwarding followed every path through the links, and each night doubled them.
- **Fix.** New entries compute the set of places first. Old ones walk as before, but come to each owner, target and level at most twice, which keeps their effect.
- **Test.** `TestAClosingEndsHoweverManyPathsLeadFromAnOldID`, `TestEntriesOfProtocol3AreForwardedAsTheyWere`.
- **Cost.** None.
