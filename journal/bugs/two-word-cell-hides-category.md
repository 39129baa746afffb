# A cell of two words hid its category

- **Found by:** An independent check of the fixes to fingerprints, which a model ran.
- **It showed:** Once a row with the peril "Accidental damage" was retracted, so were later rows, headings and metadata with that peril.
- **Cause.** Any cell of two words [counted as a remark](remark-beside-long-label-returns.md).
- **Fix.** It does so only if no cell of its row is a statement. Beside one, it is marked together with the row's first cell, so it holds
  back only that row. It is never found in a heading.
- **Test.** `TestTwoWordsBesideAStatementHoldBackOnlyTheirOwnRow`, `TestTwoWordsThatAreAllARowSaysHoldBackNoHeading`.
- **Cost.** A remark of two words beside a statement returns under another first cell, as in 0.1.2. In a row with no statement, nothing tells a
  category from a remark, so it still holds back later rows and values, unless a served chunk has it.
