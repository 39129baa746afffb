# A removed gateway lets a purged file return

- **Found by** work on [the traces of lost writes](../traces-of-lost-writes.md), which a model did.
- **It showed** when a renamed file was purged while the permission store was down, and that gateway was removed with `--lost`.
  The version store then went back to before the rename. Nobody repeated the purge, and the import that `release` asked for served the file.
- **Cause.** `awaitGateways` asks only the gateways that the cluster still has. So `release` counted the traces as complete, and took the file for merely moved.
- **Fix.** A gateway that learns of another's removal vouches only for the time since. A date in `cluster.json` would have needed a format that 0.1.2 can't read.
- **Test.** `TestAPurgeCountsThoughItsGatewayWasRemovedWithTheTrace`.
- **Cost.** If a gateway was removed since the lost time began, files that were renamed in it and whose content was erased are retracted, and listed.
