# A gateway ignored the deposit of a rotated secret

A model found it, in a check of release 0.4.0.

**How it showed.** A gateway that had missed a rotation refused all searches once the other was lost.

**Cause.** Only a spare read the deposit.

**Fix.** A host that lacks a listed secret asks the permission store's replicas too.

**Test.** `TestAGatewayThatMissedASecretTakesItFromTheDeposit`.
