# A retracted remark returned beside a long label

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** A remark was served again once the field beside it changed: across a Word tab, or as a cell of two words.
- **Cause.** The Word reader made a tab a space, so no mark began or ended there. A cell needed three words.
- **Fix.** The reader keeps a tab between fields. A cell's second paragraph is a field. A cell of two words and 12 letters is marked, and found
  only as a whole field, unless it looks like a name or begins with a small word, as "Not applicable" does.
- **Test.** `TestOnlyTheRetractedRemarkIsFoundInAnyLayout`, `TestWordKeepsATabBetweenFields`.
- **Cost.** A Word file with such tabs gets one new version. A state such as "Pending review" that only the retracted row had holds back later rows with it.
  Shorter cells, and a remark that only a space parts from its label, were [a later bug](short-retracted-cell-returns.md).
