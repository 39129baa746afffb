# A search that queued behind a lost store was refused for overload

- **Found by** a run of CI.
- **It showed** as `resource_exhausted` in `TestOneStoreLosesItsMajority`, now and then. Clients try no other gateway after that.
- **Cause.** One user's large searches take turns. Each waited a second for the silent store, so the third timed out in the queue.
- **Fix.** A search that has timed out there asks the stores, and returns their refusal if there is one.
- **Test.** `TestSearchesThatQueueBehindALostStoreAreUnavailable`.
- **Cost.** Such a refusal takes one more fence.
