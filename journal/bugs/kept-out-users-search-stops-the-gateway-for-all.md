# A kept-out user's search stopped the gateway for all

- **Found by** a model, which moved 200,000 documents from under a revocation.
- **It showed** as revocations and other keys' searches that took a hundred times as long, beside three searches a second of the revoked group.
- **Cause.** Each such search judged every departure under the mirror's read lock, to list the hidden documents for shards. The next change waited for the lock, and all else for that change.
- **Fix.** [Shards judge departures](../shards-judge-departures.md), and the list is gone. Her searches take 11 ms, and the others' 5 to 7, as without her.
- **Tests.** `TestADepartureHoldsEverywhereUntilOneLift`, `TestNodesFollowAndLoadFrozenRecords` and the shard's `TestAgreesWithNaiveTwin`.
