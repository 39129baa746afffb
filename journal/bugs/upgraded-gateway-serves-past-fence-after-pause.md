# An upgraded gateway served past a fence after a pause

- **Found by** an independent check of the fixes, run by a model. It was a regression of [the lone gateway's fix](upgrade-without-archive-stops-lone-gateway.md).
- **It showed** when a site with stores of 0.3.0 was paused during its gateway's upgrade, and resumed without the archive.
- **Cause.** A replica of 0.3.0 tells of no standstill, which passed for having had none.
- **Fix.** A gateway goes by its predecessor's leader only if every replica of the permission store answers with this release.
- **Cost.** A lone gateway that is upgraded before the stores, or while a replica is down, needs the archive once.
- **The same mistake elsewhere,** found by reading: a spare's takeover wrote the witness's file first, which then passed for an earlier release's. It is now read before that.
- **Tests.** `TestOnlyReplicasThatTellOfAStandstillLetAGatewayGoByItsPredecessor` and `TestAGatewayMarksItsDirectoryAsThisReleasesWhileItTakesOver`.
