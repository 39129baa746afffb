# A gateway that could not close its trail was moved without a warning

- **Found by** an independent check of `move`, which a model ran.
- **It showed** when a running gateway was moved while the version store was down. `audit verify` later reported a gap.
- **Cause.** `move` warned only if the gateway did not stop in time. It stops even when the store has not taken the end of its trail.
- **Fix.** `move` looks for that end in the store. If it isn't there, it says to take the gateway's data directory along, from which the next start records it.
  The move isn't refused, since the store may be waiting to hear from that gateway. A drained gateway's log now names `move` as well as `gateway remove`.
- **Test.** `TestAGatewayThatCanNotCloseItsTrailIsMovedWithAWarning`.
- **Cost.** Such a move takes up to 10 s longer.
