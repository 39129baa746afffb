# edited-host-refuses-retraction

Found by an independent check of purges and moved clauses, which a model ran.

**How it showed.** Retractions of old ids failed over an `expected_version` that nobody had given, while imports edited their host.

**Cause.** The gateway added the host's chunks with the version that it had read, and didn't try again.

**Fix.** The store tells the gateway to plan again, as for a put.

**Test.** `TestAGatewayPlansAgainIfTheHostOfAPartHasChanged`.

**Cost.** After five collisions the answer is `unavailable`, which clients retry.
