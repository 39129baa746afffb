# The rest of a split took the other part's walls when it was renamed

**Found** by an independent check of the fixes, run by a model. A feed split b off a, and later renamed a to c, all in order. A wall on b hid c. 0.3.0 has it too.

**Cause.** `findUnnamed` took any id that the old one had moved to, and that the input lacked, for the document's last place. A feed of changes always lacks it.

**Fix.** It passes over an id whose only move is of a part, at the very time at which the old id stayed, if the line is later than that. Anything less clear is still guessed.

**Test.** `TestTheRestOfASplitMovesOnWithoutTheOtherPartsWalls`, seen to fail.
