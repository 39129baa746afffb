# Unchanged loads starved a slow put

Found by a model that tested the fixes to unchanged loads as a user would, with a script of this name. It was never released.

A poller confirmed a document every second, and embedding its new revision took longer. Each attempt was overtaken, and
its repeat embedded everything again, so the import gave up.

A gateway now keeps the vectors of a put that it sends back, for a minute and by the hashes of their texts (`gateway/write/vector_cache.go`).
Test: `TestAPutThatIsOvertakenWheneverItIsEmbeddedGetsIn`.

It costs up to 256 MiB at a gateway. A repeat is still sent and staged again, so confirmations that come more often than that takes
still keep it out, and its caller gets an error.
