# A replaced host that had one of two shards acknowledged a lost revocation

- **Found by** an independent check of the first fix, which a model ran.
- **It showed** as [the replaced host](replaced-host-acknowledges-lost-revocation.md) did, once that host also had an index node.
- **Cause.** That fix waited for only half of the shards.
- **Fix.** The hearing waits for a majority of every shard ([the options](../hearing-the-witnesses.md#the-shards)).
- **Test.** `TestAReplacedHostAcknowledgesNoWrite`.
- **Cost.** As for [the replaced host](replaced-host-acknowledges-lost-revocation.md).
