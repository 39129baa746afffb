# A file that was renamed with an edit shed its revocation at its next move

- **Found by** an independent check of loads and keys, run by a model.
- **It showed** when a file was saved under a new name with an edit, and on a later night moved to a folder that its revoked viewer reads.
- **Cause.** The first step is a guess, so the revocation at the new id is provisional. That shows in its slot only if there is a grant to end, and the judge of moves read only what shows.
- **Fix.** It reads the provisional revocations too, and the index by which a folder's move finds exclusions has them. The wall belongs to the same question.
- **Test.** `TestASuspectedRevocationHoldsWhenItsFileMovesOn`.
