# Tests of whole clusters that could fail on a correct cluster

**Found** by a search for tests that fail now and then, which a model ran: the suite on an overloaded machine, and on a patched build.
In that build shards take in each change 300 ms to 1.5 s late, the client sends every read to two gateways, and one in 25 calls between nodes that may block waits 80 ms.

| test | cause | fix |
| --- | --- | --- |
| `TestStatusWaitsForATrailToLeaveAZoneThatHasJustBeenNamed` | After 20 ms of silence a client also asks another gateway. Both answered, so the trail rightly had two readings | It reads at the gateway whose trail it is about |
| `TestANewcomerToAnOldIDIsPutAgainAfterALateCatchUp`, `TestAHoldKeepsEveryVersionForAuditorsOnly`, `TestQuestionsSurviveARestore`, `TestALostRetractionReachesTheFileThatItsSectionCameFrom`, `TestLimitsHoldEverywhereAndOutlastExportAndBackup`, `TestAPurgeLeavesNothingOnAnyDisk`, two in `catchup_both_moved_test.go` and five in `catchup_lost_moves_test.go` | Each searched without a token for what it had just put or granted, which promise 5 lets appear late | That search waits for the write. Those that follow a restriction still don't |
| `TestAnOlderDiskCannotUndoARevocation` | It asked a replica whom it waits for 6 s after starting it, while that was still opening its files | It waits for that answer. Every search in the 6 s must still be refused |

The product was right in each case. The first and the last failed through load alone, at load averages near 300.

**Left.** At load averages over 400, `TestLongListsFromTwentyShards` passed [its limit of 30 s](tests-that-failed-or-were-quieted.md), and two of the benchmark's tests checked too few answers, since writes took 13 s.
