# quoted-name-of-sender-is-served-encoded

**Found by** a model.

**How it showed.** An encoded name within quotes was served as its code.

**Cause.** The library decodes nothing within quotes, as the standard says.

**Fix.** It is decoded there too. A file whose text changes by this is [also read as before](../rewording.md), so nothing that was retracted from it comes back.

**Test.** `TestTheHeadersOfAMessage`.
