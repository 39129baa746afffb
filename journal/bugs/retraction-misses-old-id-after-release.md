# A retraction missed the old id of a released move

Found by an independent check of loads, run by a model.

**How it showed.** A wall on a feed's old id was released at the new one. A retraction or expiry of the new id then left the same text served under the old one.

**Cause.** The release deletes the link. Reads went on following the released move, but retractions follow links backwards, and it was stored only under its old id.

**Fix.** A released move is stored under both ids. Retractions, expiries, purges and late lines follow it to the old id, which is withdrawn, and listed unless it has the same text.

**Test.** `TestWhatClosesAReleasedNewIDReachesItsOldIDs`, and the tests beside it.

Its key now has the versions too. A second release between the same ids had overwritten the first, so that an earlier id was judged by the wrong document: `TestASecondReleaseBetweenTwoIDsKeepsTheFirstMove`.
A purge only withdraws such an old id. Versions that a hold keeps there need a purge of their own.
