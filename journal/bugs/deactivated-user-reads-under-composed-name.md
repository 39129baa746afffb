# A deactivated user read under a composed name

- **Found by** an independent check of [a fix](deactivated-user-reads-under-decomposed-name.md), which a model ran.
- **It showed** where the directory's own spelling was in no normal form, or had "ß".
- **Cause.** Only the rule's name was normalised.
- **Fix.** The directory notes such a spelling under its plain form, where the store looks it up. A user from an earlier release gets the note when next renamed, deactivated or reactivated.
- **Test.** `TestAUnicodeFormThatTurnsUpLaterIsASpelling`.
- **Cost.** One more key for each such user, and two more reads for a name that the directory lacks.
