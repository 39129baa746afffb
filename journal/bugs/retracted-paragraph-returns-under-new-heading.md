# retracted-paragraph-returns-under-new-heading

**Found by** the check of file readers, which a model ran.

**How it showed.** A retracted paragraph was served again once the label on the line above it had changed.

**Cause.** One line end ended no sentence, and a PDF's close heading runs into its paragraph.

**Fix.** A sentence is also marked from and up to each likely start: a line that doesn't begin with a small letter, a capital after a colon, and a word such as "The".

**Test.** `TestAStatementIsFoundWhateverItsNeighboursBecome`, `TestASentenceIsFoundUnderAHeadingThatRunsIntoIt`.

**Cost.** A little more is held back: see [the decision](../marks-of-parts.md). Where a reader joins a heading to a paragraph with a space, one that opens with a name is missed.
