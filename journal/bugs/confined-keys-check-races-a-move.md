# A confined key's check raced a move

**Found by.** The journal admitted it.

**How it showed.** A put that waited for its embedding overwrote a document that had left the key's folder meanwhile.

**Cause.** The parents were read only when the call arrived.

**Fix.** The permission store compares them again as it applies a write. For the version store the gateway does so just before it sends one. A move can still fall between that read and the commit, since the two stores share no transaction.

**Test.** `TestAKeyOfAFolder` and `TestAConfinedKeySharesNothingThatHasMovedSinceItsCheck`.
