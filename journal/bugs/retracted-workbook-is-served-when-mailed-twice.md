# retracted-workbook-is-served-when-mailed-twice

**Found by** a model.

**How it showed.** A retracted workbook of short rows was held back in the first message that had it attached, and served whole in the second.

**Cause.** A trace of under 40 letters was followed only if one file had it, and the first message counted as a second, though it held the trace back.

**Fix.** A file that holds back what it has from another is no source of it (`soleSource`). Besides, [Every new text is compared with all retracted text](../quotations.md), which finds the rows together.

**Test.** `TestARetractedWorkbookIsHeldBackInEveryMessageThatHasIt`.
