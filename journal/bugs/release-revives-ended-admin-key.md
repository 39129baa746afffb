# A release revived an ended admin key

An independent check of backups and archives, run by a model, found it. It was run from a bundle that was older than the rotation.

**Cause.** It went only by the stores and its own directory.

**Fix.** Gateways report the newest record that they have seen, and every change to the admin keys begins from the newest of all.

**Test.** `TestAGatewayRemembersARotationThatBothStoresHaveLost`.
