# A late move undoes a revocation on the thing that moves

**Mended:** see [when a move is late](../late-moves.md). Found by an independent check of the fixes, run by a model.

**How it shows.** A late move, or one with `based_on`, isn't refused if it lets back in a viewer who was since revoked on the thing that moves, or shut out by a move of its folder.

**Cause.** `guardMove` opens only the revocations of the folders that a move leaves, and their parents only if those are revoked.

**Not tried.** It should open the mover's own exclusions too. For a folder that was refiled it would have to open every parent on the way up, which makes a load's moves late for each other.

**Script.** `faults/writes/late-move-undoes-own-revocation.py`.
