# Arabic words in a PDF were stored backwards

**Found** by an independent check of clients and connectors, run by a model.

**Cause.** PDFium turns only some right-to-left runs round, and its order was trusted.

**Fix.** Letters and words are ordered by where they stand. Brackets, and a stop beside a number, are still misplaced.

**Test.** `TestPDFOrdersRightToLeftTextByWhereItStands`.
