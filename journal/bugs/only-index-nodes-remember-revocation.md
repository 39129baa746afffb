# A store that only index nodes knew to have gone back served

- **Found by** the journal's own list of gaps, through a script, which a model ran.
- **It showed** when the stores and gateways returned on older disks, and the index replicas that had seen a revocation booted late.
- **Cause.** The hearing waited for the shards only if a gateway remembered nothing. A gateway on an older disk remembers something.
- **Fix.** It always waits for a majority of every shard ([the options](../hearing-the-witnesses.md#the-shards)).
- **Test.** `TestAHearingWaitsForAMajorityOfEveryShard`.
- **Cost.** As for [the replaced host](replaced-host-acknowledges-lost-revocation.md).
