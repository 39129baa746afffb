# A minus or a "not" that `::before` added was dropped without a gap

**Found** by an independent check of clients and connectors, run by a model.

**Cause.** The reader only warned, and took a hyphen or a bracket for decoration.

**Fix.** A gap stands at that end of the element. Signs count beside an amount. Counters and positioned badges are outside the sentence, and still only warn.

**Test.** `TestHTMLLeavesAGapForWhatStylesAddToASentence`.
