# An upgrade missed a deactivated user's other form

- **Found by** an independent check of [a fix](deactivated-user-reads-under-composed-name.md), which a model ran.
- **It showed** when "renée" was deactivated under 0.1.2, and a feed later spelt her with a combining accent.
- **Cause.** That release stored no plain forms, and I had dropped the lookup of the composed one.
- **Fix.** It is back, beside the other.
- **Test.** `TestALeaverOfTheLastReleaseIsSuspendedUnderADecomposedName`.
- **Cost.** One more read for a decomposed name.
