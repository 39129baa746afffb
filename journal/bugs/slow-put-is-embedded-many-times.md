# A put that waited for slow vectors was copied, and never ended

- **Found by** an independent check of the fixes to the clients and the operator's tools, which a model ran.
- **It showed** as an import that a service could serve in 50 s, still running after 120.
- **Cause.** The fix for dead connections sent further copies of the put. Each was embedded too, and they starved one another.
- **Fix.** A gateway's health check says if it has an endpoint. A put then isn't copied for five minutes, which is longer than the gateway lets it wait.
- **Test.** `TestAPutThatMayBeEmbeddingIsNotCopied`, `test_a_put_that_may_be_embedding_is_not_copied`, `TestAHealthCheckSaysWhetherPutsAreEmbedded`.
- **Cost.** With an endpoint, a put on a dead connection waits those five minutes. Revocations and retractions don't.
