# Transparent letters, and those that a table's style strikes out, were served

**Found** by an independent check of clients and imports, run by a model, with XML that it wrote itself.

**Cause.** `isHollow` knew only `noFill`. The parts of a table's style were read for their shading alone.

**Fix.** A fill that is 85% transparent or more is hollow. A cell that a striking or hiding part may apply to is left out, with a warning.

**Test.** `TestWordLeavesOutTransparentLetters` and `TestWordLeavesOutWhatATablesStyleStrikesOut`, seen to fail.
