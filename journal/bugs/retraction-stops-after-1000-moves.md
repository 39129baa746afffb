# retraction-stops-after-1000-moves

**Found by** the check of the stores, which a model ran.

**How it showed.** After 1,003 renames, a retraction of the first id succeeded, and the text was still served.

**Cause.** The walk stopped in silence at `mostMoves`.

**Fix.** The walk keeps a set of its steps, and has no cap. See [links between versions](../links-between-versions.md).

**Test.** `TestAnOldIDReachesItsFileAfterAnyNumberOfMoves`.

**Cost.** A walk takes time in proportion to the moves. Past a command's budget of steps, it is refused.
