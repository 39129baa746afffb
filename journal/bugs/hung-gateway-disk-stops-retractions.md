# A gateway whose disk hung answered no retraction

- **Found by** an independent check of nodes that half fail, which a model ran.
- **It showed** with `fsfreeze` on a gateway's disk. Retractions and purges were applied but never answered, and status called the gateway down. 0.1.2 didn't have it.
- **Cause.** With a hung disk each write to a store waits a second for the witness's file, so the trace was late and went to the disk too.
  That write had no limit, and held the queue's lock.
- **Fix.** The file is written in the background, outside that lock. A write waits until its trace is in the permission store or on the disk.
  Once the disk has hung for 10 s, it waits only for the store, for up to 3 s.
- **Test.** `TestTracesAreWrittenAndRetractionsAnsweredWhileTheDiskHangs`.
- **Cost.** If the disk hangs while the permission store is down, traces are only in memory, as on a full disk. `picket release` reports a restart.
