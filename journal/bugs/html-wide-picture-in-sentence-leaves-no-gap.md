# A picture over 100 pixels wide left no gap in its sentence

**Found** by an independent check of clients and connectors, run by a model.

**Cause.** Its width alone made it an illustration.

**Fix.** A picture of any width leaves a gap between an unfinished sentence and more text.

**Test.** `TestHTMLLeavesAGapForAWidePictureOnlyInASentence`.
