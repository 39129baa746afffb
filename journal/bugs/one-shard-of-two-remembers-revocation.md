# A store that one of two shards knew to have gone back served

- **Found by** an independent check of the first fix, which a model ran.
- **It showed** when the stores, the gateway and one shard returned from a snapshot, and the other shard booted late.
- **Cause.** That fix waited for only half of the shards.
- **Fix.** The hearing waits for a majority of every shard ([the options](../hearing-the-witnesses.md#the-shards)).
- **Test.** `TestAHearingWaitsForAMajorityOfEveryShard`.
- **Cost.** As for [the replaced host](replaced-host-acknowledges-lost-revocation.md).
