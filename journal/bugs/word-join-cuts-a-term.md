# A tracked join in Word could cut a term

**Found** by an independent check of Word files, run by a model.

**How it showed.** Where a tracked change joined two paragraphs inside a term, a gap was added, as in `- 500` or `AB 12`.

**Cause.** A gap stayed unless a word or a number had surely been cut, since [a sentence that lost its own fingerprint shed its retraction](word-deletion-across-paragraphs-splits-word.md).
Three wider rules leaked, as that file tells. A minus before a digit looks just like a dash before a sentence that begins with one.

**Fix.** [Such a sentence is left out, with a warning.](../readers-do-not-guess.md)

**Test.** `TestWordJoinsParagraphsAsAnAcceptedDeletionDoes`.
