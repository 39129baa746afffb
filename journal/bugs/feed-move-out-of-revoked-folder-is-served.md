# Feed move out of revoked folder is served

Found by an independent check of who reads what after a move, run by a model. A feed moved a document out of a folder, and its revoked viewer read it.

**Cause.** Revocations were weighed only for the copies that `import --folders` sends.

**Fix.** A standing revocation is judged as an end is, on every route, and is kept as a wall.

**Test.** `TestWhoeverOneRestrictionKeptFromATextStaysOutWhereverItMoves`.
