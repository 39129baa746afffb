# A gateway that never saw a lost rotation took the ended admin key

- **Found by** a model that mended a related bug, and listed this as what was left.
- **It showed** as a grant by the ended key, while both stores were on hold.
- **Cause.** It went by the stores and its own disk, though other gateways knew better.
- **Fix.** While both stores have lost writes, it asks each other gateway until that has answered once.
- **Test.** `TestAGatewayThatNeverSawALostRotationLearnsItFromAnother`.
- **Left.** Every gateway that saw the rotation may be down. Refusing all admin keys while any is down would keep the operator from repeating revocations. The script shows that form.
