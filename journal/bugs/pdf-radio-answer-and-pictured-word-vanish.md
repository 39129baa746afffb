# A printed radio button's dot, and a word printed as a picture, vanished

**Found** by an independent check of clients and connectors, run by a model.

**Cause.** Only slanted strokes and small pictures counted as signs.

**Fix.** A dot in a ring, and a low picture that a sentence runs up to, leave a gap and a warning. A first try also took strips of a scan for such pictures.

**Test.** `TestPDFLeavesAGapForAChosenButtonAndAPicturedWord`.
