# Damage to a closed, unflushed log went unnoticed

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as a store that stayed down after a crash, long after bits had flipped on two disks while `status` was healthy.
- **Cause.** A write-ahead log was watched only while it was open.
- **Fix.** It is watched until it is removed or reused. If a closed one is damaged or gone, the replica flushes its log's database, whose records are still in memory.
  That mends an only replica too, and needn't tell a spare from a needed log. Calling it damage would have had every replica ask for repair when a cleaning job deletes spares.
- **Test.** `TestAClosedLogThatIsDamagedIsMadeNeedless`, `TestALogIsWatchedUntilItIsRemovedOrReused`.
- **Cost.** Each scrub also reads the closed logs and spares, at its usual pace.
