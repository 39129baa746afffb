# A gateway with a lossy link deposed healthy leaders

- **Found by** an independent check of the fixes for nodes that half fail, which a model ran.
- **It showed** with 25 to 30% loss between one gateway and all nodes: an election within three minutes.
- **Cause.** One stuck probe of the leader, and one answered by each follower, were enough.
- **Fix.** It takes two rounds in a row, and in each a majority must answer 16 large probes within 3 s. A third round would make a second revocation time out.
- **Test.** `TestALeaderStaysIfOneProbeSticksByChance`, `TestALeaderStaysIfOnlySomeLargeMessagesReachTheOthers`.
- **Cost.** A deaf leader stays about six seconds longer. A gateway over about 170 ms from the followers deposes nobody.
