# Answers were partial for a second after a zone came back

**Found by** a benchmark at full size, which a model ran: 166 answers in the second in which the zone's gateways became ready.

**How it showed again.** On one machine, a gateway and one replica of each store and shard were cut off for 35 s. Searches began once `/readyz` passed. After two of four cuts, some were `partial`, for up to 0.7 s.

**Cause.** A gateway waited for the index only when it started. After a cut it was ready as soon as it reached the stores. Its own zone's replicas were then over 30 s behind, and it had yet to dial the others again.

**Fix.** A gateway that has not been ready for 5 s waits until some replica of each shard has its first fence. The same run then had no partial answer after any of twelve cuts.

**Not built.** Going by what the stores had 30 s ago, as searches do. Once, the partial answers began only 0.3 s after the gateway was ready, so that reading can be late too.

**Cost.** While a shard is down or behind, such a gateway calls itself ready up to 5 s later. It serves whoever asks meanwhile.

**Test.** `TestAGatewayThatReturnsWaitsBrieflyForTheIndex`, and with real nodes `TestAGatewayIsNotReadyAfterAnOutageWhileItWaitsForTheIndex`. Both were seen to fail.
