# A replaced host acknowledged a revocation that was then lost

- **Found by** the journal's own list of gaps, through a script, which a model ran.
- **It showed** when a dead host with the gateway and both one-replica stores was replaced, and booted again while the only index node was paused.
- **Cause.** Its stores needed to hear only from each other and from that gateway. The index was the one part that knew of the move.
- **Fix.** A store that restarts also hears a majority of every shard ([the options](../hearing-the-witnesses.md#the-shards)). They refuse a revoked certificate, and tell its node, which stops.
- **Test.** `TestAReplacedHostAcknowledgesNoWrite`, and `TestAHearingWaitsForAMajorityOfEveryShard`.
- **Cost.** After a power cut, or a restart of an only replica, nothing is served or written until every shard has a majority up. An empty directory will do.
