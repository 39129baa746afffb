# slow-survivor-stops-all-revocations

**Found by** a model, at full size, with a zone killed.

**How it showed.** Three of five replicas were left, and one applied 540 of 575 writes a second. Once it was a second behind, callers repeated. The log grew by 1,500 entries a second, the replica fell 43,000 behind, and no revocation was saved for two minutes. Callers were told `NO_MAJORITY`.

**Cause.** A write is acknowledged when a majority has applied it, but the leader logged whatever came, as fast as followers stored it. Only bulk repeats were answered from receipts, and bulk writes waited for the leader's applying alone.

**Fix.** The log runs ahead of the leader and a majority only by what they did in the last moment. The rest waits outside it, or is refused as overload. A repeat waits for the first copy. See [pacing the log](../pacing-the-log.md).

**Test.** `TestASlowSurvivorSlowsOnlyTheFlood` in the simulation, and `store/replica/pacing_test.go`.
