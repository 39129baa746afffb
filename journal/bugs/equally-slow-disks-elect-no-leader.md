Outdated by [ticks on slow disks](../ticks-on-slow-disks.md).

# A store whose disks are all slow elects no leader

**Open.** Found by an independent check of the core, run by a model.

**How it shows.** If every replica of a store takes about a second or more for a sync, it elects no leader, and saves no revocation while that lasts. Searches go on.

**Cause.** By reading: a replica syncs on the loop that sends its heartbeats. The lease of 0.7 s is shorter than one sync, and a candidate stands again before its voters have synced. Each new term costs another sync. Syncs of 700 ms did no harm, and 800 ms gave stalls of up to a minute.

**Not tried.** Elections would have to back off, and the lease follow the disks. Both change the timing that failover and the simulation rest on, and there was no time to check that.

**Script.** `faults/cluster/equally-slow-disks-elect-no-leader.py`.
