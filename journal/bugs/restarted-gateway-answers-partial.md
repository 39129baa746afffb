# A restarted gateway answered partial for a moment

**Found by** an independent check of the core, run by a model. In a rolling restart under steady writes, 5 of 63 answers of a gateway that had just become ready were `partial`.

**Cause.** A store that has just restarted can't say what it had 30 s ago. The new gateway then takes all that it first sees there for overdue, and the shards were up to 100 ms behind that.
I had hoped that the fix for [a returning zone](returning-zone-answers-partial.md) covered it, but that applies only after an outage.

**Fix.** For 2 s after a gateway has first heard the stores, a search waits for the shards to have what is due. Waiting before `/readyz` passes would not have helped a client that doesn't ask it.

**Cost.** If a shard is behind, those first searches take up to 2 s, and are then `partial`.

**Test.** `TestANewGatewayGivesReplicasAMomentForWritesOfUnknownAge`.
