# What an authoritative source took out of its private folder shed a revocation above it

- **Found by** an independent check of loads and keys, run by a model, with random histories.
- **It showed** when one authoritative sync made a subfolder private and moved a document out. A member of a group that a person had revoked from the folder above read it again.
- **Cause.** A move is judged only as far up as grants reach, since what leaves a private folder stays private. An authoritative source's own `inherit false` is not kept.
- **Fix.** The folder above becomes an origin of what leaves, so it is judged as if it had lain there too.
- **Not chosen.** Ignoring that `inherit false` altogether would count the viewers above as earlier readers, and let them past the private folder's own ends.
- **Test.** `TestARevocationHoldsForWhatAnAuthoritativeSourceTakesOutOfItsPrivateFolder`.
