# Moving a running gateway left a false gap

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as `audit verify` failing for as long as the chain was kept.
- **Cause.** Its certificate was revoked before it could close its chain.
- **Fix.** `move` drains a gateway that answers, once nothing is left to refuse.
- **Test.** `TestARunningGatewayThatIsMovedClosesItsTrail`.
- **Cost.** The revocation can wait up to a minute for a gateway that answers and doesn't stop.
