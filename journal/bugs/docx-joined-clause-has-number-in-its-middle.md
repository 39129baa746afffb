# Paragraphs that a tracked change had joined had their number in the middle

**Found** by an independent check of clients and connectors, run by a model.

**Cause.** The number went to the half whose mark survived, and parted it from the other.

**Fix.** It goes before the first half, and the sentence is joined.

**Test.** `TestWordNumbersItsClauses`.
