# A drained gateway hid a lost rotation

- **Found by** a model that read [the fix before it](lost-rotation-revives-admin-key.md), and confirmed on real processes.
- **It showed** as a grant with an ended admin key, after both stores had lost its rotation and the gateway that saw it had been drained.
- **Cause.** A drained gateway's status had no record of the admin keys, and the others took that for its answer.
- **Fix.** The status of a process that doesn't serve has the record from its disk.
- **Test.** `TestADrainedGatewayTellsOfALostRotation`.
