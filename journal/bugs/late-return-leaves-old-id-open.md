# A late return left an old id open

Found by an independent check of [the rule for old ids](wall-on-new-folder-misses-old-id.md), run by a model.

**How it showed.** A document went from a to b, back to a, and on to c. If the return was loaded last, a wall on c's folder missed b.

**Cause.** Moves were chained by versions alone, so the return made a circle, which was broken in the wrong place.

**Fix.** A move leads on to none with an earlier time.

**Test.** `TestMovesChainByTheirTimes`.
