# A tracked join in Word can cut a term

**Open.** Found by an independent check of Word files, run by a model.

**How it shows.** Where a tracked change in Word joins two paragraphs inside a term, a gap can be added, as in `- 500` or `AB 12`.

**Cause.** A gap stays unless a word or a number has surely been cut, since [a sentence that lost its own fingerprint shed its retraction](word-deletion-across-paragraphs-splits-word.md).

**Tried.** Three wider rules leaked, as that file tells. A minus before a digit looks just like a dash before a sentence that begins with one.

**Script.** `faults/sources/word-join-cuts-a-term.py`.
