# A gateway on an older disk vouched for its traces

- **Found by.** An independent check of `release`, which a model ran.
- **Showed as.** A renamed file was purged with the permission store down. The gateway and the version store went back, and the next import served the file.
- **Cause.** Any whole file `traces` was trusted to say when traces were last lost.
- **Fix.** A gateway vouches only for the time since it started. The file has only traces, and is also emptied after a failed save.
- **Test.** `TestAPurgeCountsThoughItsGatewayStoppedWhileThePermissionStoreWasDown`, `TestTheFileOfTracesIsEmptiedAfterASaveHasFailed`.
- **Cost.** If a gateway has restarted since the lost time began, files that were renamed in it and whose content was erased are retracted, and listed.
