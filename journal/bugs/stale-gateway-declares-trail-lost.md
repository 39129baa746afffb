# A gateway with an old `cluster.json` declared a new one's trail lost

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as a gap in `audit verify`, though every response was there.
- **Cause.** A gateway that it didn't know was taken to have left.
- **Fix.** It ends only its own chains, and those of gateways that it knows to be retired.
- **Test.** `TestAGatewayEndsNoChainOfOneThatItHasNotHeardOf`.
- **Cost.** None.
