# Steady writes to stores that were far apart starved reads

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as reads refused with "has not caught up", with the stores 420 ms apart.
- **Cause.** A write waited 100 ms for its stamp, so none got one. Readers stamped each with a later fence, and pairs seldom closed.
- **Fix.** A write waits for twice the other store's mean round trip, if that is longer. Letting only grants wait would have left the same starvation under steady revocations.
- **Test.** `TestAWriteWaitsForTheStampOfAFarStoreButNotLong`.
- **Cost.** A write, a revocation too, takes a round trip to a far store, and up to a second if that store is silent. With a mean under 50 ms nothing changes.
