# folder-named-recycler-is-dropped-in-silence

**Found by** a model.

**How it showed.** The folder `suppliers/Recycler` was passed over, and its documents were withdrawn. No release had this bug.

**Cause.** It has the name of an old Windows volume's recycle bin.

**Fix.** Within a folder of that name, only the users' bins are passed over, which are named by their SIDs.

**Test.** `TestAWalkPassesOverRecycleBins`.
