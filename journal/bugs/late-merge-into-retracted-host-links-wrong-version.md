# A move was linked to the old id's previous document

Found by a model, when it made the twin of declared moves exact.

**How it showed.** After a shift, an id was merged into its retracted neighbour, whose record had the digest of that id's previous document. The old id was judged by nothing.

**Cause.** If what arrives is the version before the old id's latest, the link starts there. That guess also crossed a reuse that was dated before the move.

**Fix.** It doesn't any more.

**Test.** `TestDeclaredMovesCarryJustTheTwinsRestrictions`, in seeds 17 and 18.
