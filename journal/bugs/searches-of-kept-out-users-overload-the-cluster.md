# Searches of kept-out users overloaded the cluster

- **Found by** a model, which moved a folder of 2M chunks from under a revocation.
- **It showed** as searches by words that took 5 s for the revoked group. At three a second, other people's took over a second or were refused.
- **Cause.** A shard was told of the folder's documents round by round, 4,000 chunks at a time.
- **Fix.** [Shards judge departures](../shards-judge-departures.md), and plan without the folder. Her searches take 4 ms.
- **Tests.** `TestAPlanLeavesOutWhatDeparturesHide` and `TestADepartureHoldsEverywhereUntilOneLift`.
