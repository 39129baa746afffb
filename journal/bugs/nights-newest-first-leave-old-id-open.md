# Nights that were loaded newest first left an old id open

**Found** by an independent check of the fixes, run by a model. An id was left, reused and left again, and the three nights were loaded newest first. It served its second document after that was walled or retracted. 0.3.0 has it too.

**Cause.** The last move was recorded as leaving by the first document's version, since there was no other yet. The first move then ended the id's stay at that version, which cut off both.

**Fix.** When a late move ends a stay, the moves from after the reuse are pointed at the newcomer's version: `repointMoves`.

**Test.** `TestALateMoveFromAnIDCutsNoMoveOfItsNextDocument`, seen to fail.
