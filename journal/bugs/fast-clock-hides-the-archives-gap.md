Outdated by [who dates the log](../dating-the-log.md).

# A gateway's fast clock hid the archive's gap

- **Found by** an independent check of the operator's tools, run by a model.
- **It showed** as a gap in `release` that began too late, so a revocation before it wasn't repeated, and was served. The lag read 0.
- **Cause.** The gateway that shipped dated entries and snapshots by its own clock. A backup had the operator's.
- **Fix.** `Session.AgreedTime`, the median of the caller's clock and those of both stores' replicas, dates all three, and decides when a snapshot is due.
  The stores' time floor would not do, since it stands still in an idle cluster.
- **Test.** `TestAGatewaysClockDoesNotDateTheArchive`, `TestWrongClocksAreOutvotedAndSilentOnesAreNotAwaited`.
- **Cost.** One more poll of each replica for each entry. It waits for no silent replica while most clocks agree.
- **Left.** [What 0.3.0 has written](last-releases-fast-clock-misdates-archive.md). A gateway still measures the lag that it reports by its own clock.
