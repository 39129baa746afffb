# A large write that cost one leader its lease cost each later one too

**Found** by CI, in which `TestEmptyReplicaGetsStateHistoryAndRequestIDs` failed under the race detector: a write of 3 MiB met six elections in twelve seconds, and gave up.

**Cause.** There were two. The detector maps its shadow memory afresh for each large buffer, so that this one test made about 900,000 page faults, and a replica's loop stood still for longer than a lease. A slow disk does the same. Then the client repeated the write at the new leader, which had the entry already, but hadn't applied it, and so put it in the log again. Only bulk writes were ever answered from their receipts, and only their count of items made them bulk.

**Fix.** A write of over 1 MiB counts as bulk, and a new leader admits no bulk write before it has applied what it found in its log. The repeat is then answered from its receipt. The detector is told to clear its memory in place, which leaves a quarter of the faults. The test is unchanged.

**Test.** `TestARepeatAtANewLeaderStaysOutOfTheLog`, which fails without the fix. The failure itself was not reproduced: the test passed six times beside a load of 100.

Running fewer tests at once, the earlier answer to such failures, had only made them rarer. Answering small repeats from receipts too was tried and dropped: the writer's early polls wait for the request to pass through the log, so each such repeat would wait for their timeout.
