# An interrupted `gateway remove` never ended

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as a wait without end, once the gateway that kept the drained one's copy had been removed too.
- **Cause.** A drained gateway makes no new copy, and nobody else might.
- **Fix.** The command [makes the copy itself](shard-retire-drops-only-trail-copy.md).
- **Test.** `TestADrainedGatewayCanLeaveAfterTheKeeperOfItsTrail`.
- **Cost.** None.
