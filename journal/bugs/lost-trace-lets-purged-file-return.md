# A renamed and purged file returned if its trace was lost

- **Found by.** The author of the traces, on paper.
- **Showed as.** A gateway stopped while the permission store was down. `release` took the purged file for renamed, and the next import served it.
- **Cause.** Unwritten traces were only in memory, without a bound, and nobody knew of their loss.
- **Fix.** A gateway saves them before it answers, up to 32 MiB, and reports when it last lost any. `release` waits for them, and otherwise trusts no rename.
- **Test.** `TestAPurgeCountsThoughItsGatewayStoppedWhileThePermissionStoreWasDown`, `TestTheQueueOfTracesIsBoundedAndOwnsUpToLosses`.
- **Cost.** With a gateway that is down or has restarted, renamed files whose content was erased are retracted, and listed.
