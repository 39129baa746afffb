# Removing spares revoked a store's majority

- **Found by:** An independent check of membership and repair, run by a model.
- **How it showed:** It took an old directory, and nodes that were down.
- **Cause:** The command trusted `cluster.json`, which is stale after every repair.
- **Fix:** It needs most of the version store to answer.
- **Test:** `TestASpareIsNotRetiredFromADirectoryThatMayBeStale`.
