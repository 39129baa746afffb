# A gateway that never saw a lost rotation took the ended admin key

- **Found by** a model that mended a related bug, and listed this as what was left.
- **It showed** as a grant by the ended key, while both stores were on hold.
- **Cause.** It went by the stores and its own disk, though other gateways knew better.
- **Fix.** While both stores have lost writes, it asks each other gateway until that has answered once.
- **Test.** `TestAGatewayThatNeverSawALostRotationLearnsItFromAnother`.
- **Second fix.** Every gateway that saw the rotation may be down, and the others then took the key. They now refuse all admin keys until each gateway has answered. A rotation records the losses that it followed, and ends that wait, so the operator can still repeat revocations.
- **Test.** `TestNoAdminKeyWorksWhileOnlyADeadGatewayMayKnowOfItsEnd`.
- **Wrong guess.** That refusing would lock the operator out. A rotation needs only the directory's certificate.
- **Cost.** One command, and a new key, if both stores have lost writes and a gateway stays down.
