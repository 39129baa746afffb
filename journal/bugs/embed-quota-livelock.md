# Under a quota, an import paid for the same vectors without end

- **Found by** an independent check of the release before, which a model ran.
- **It showed** as an import that had stored nothing after 200 s, and was billed twice over.
- **Cause.** A put that needed more than one period's quota failed, and its vectors were thrown away.
- **Fix.** A repeat goes on from the vectors that came, calls under way aren't cancelled by another's failure, and calls get smaller while the service is slow or limits the rate. Waiting out the pause within the put was rejected: a smaller quota outlasts any put's deadline.
- **Test.** `TestEachRepeatUnderAQuotaGetsFurther`.
- **Cost.** Up to 256 MiB of a gateway's memory. Each gateway keeps its own, so repeats that go to several can pay once at each.
