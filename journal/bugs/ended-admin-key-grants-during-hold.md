# An ended admin key granted access during a hold

An independent check of backups and archives, run by a model, found it. Both stores had lost the rotation, and the gateway had restarted.

**Cause.** A gateway kept the newest record of the admin keys only in memory.

**Fix.** It keeps that on its disk too.

**Test.** `TestAGatewayRemembersARotationThatBothStoresHaveLost`.

Refusing every admin key while both stores are held was rejected, since the operator must then repeat revocations. So a gateway that never saw the rotation, or lost its disk too, still takes the old key until the release.
