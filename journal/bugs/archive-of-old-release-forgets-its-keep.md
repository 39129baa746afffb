# An archive that 0.3.0 started forgot its `--keep`

- **Found by** an independent check of restores, run by a model.
- **It showed** as seven days, after an upgrade, a stop and a start.
- **Cause.** Only `archive start` saved the periods.
- **Fix.** The gateway that ships, and a stop, give the cluster's periods to an archive that has none.
- **Test.** `TestAnArchiveWithoutPeriodsIsGivenTheClusters`.
- **Left.** A cluster that is lost while still on 0.3.0 takes its periods with it.
