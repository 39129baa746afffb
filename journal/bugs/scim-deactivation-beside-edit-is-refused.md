# A deactivation beside an edit was refused

- **Found by** a check of [the dating of bare writes](quickly-abandoned-grant-undoes-revocation.md), which a model ran.
- **It showed** as 503 for 20 of 30 deactivations that came with a change of title. The users were suspended.
- **Cause.** A SCIM write took turns with others only if it changed no permission.
- **Fix.** One that only suspends takes turns too.
- **Test.** `TestADeactivationTakesTurnsWithEditsOfItsUser`.
- **Cost.** None. A bare release beside a hold of the same document can still be `unavailable`, since a late release would lose text.
