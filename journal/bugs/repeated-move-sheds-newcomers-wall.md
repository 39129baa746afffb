# A repeated move shed the newcomer's wall

Found by a model, from reading the code.

**How it showed.** A line repeated its old `moved_at`, gained a sentence of the walled document that had taken its old id, and served it to the walled user.

**Cause.** Only retracted text was compared.

**Fix.** The gateway compares the newcomer's served text too. A gain is a question, and brings that one's restrictions provisionally. An import puts such a line before the newcomer's own.

**Test.** `TestARepeatedMoveThatGainsTheNewcomersTextGetsItsRestrictions`.

Text that the newcomer lost in an earlier load [was mended later](repeated-move-misses-text-cut-earlier.md).
