# The cells beside a struck column fused

- **Found by** an independent check of the readers' fixes, which a model ran.
- **It showed** as "12 500" for 12 units at 500, in a tight table without rules.
- **Cause.** Struck room was [never a gutter](pdf-struck-words-scramble-sentence.md).
- **Fix.** It is one if it has more than spaces beside it and lines up over three rows. Elsewhere a bar parts two numbers around struck words.
- **Test.** `TestPDFKeepsTheCellsBesideAStruckColumnApart`.
- **Cost.** With fewer struck rows, tight cells that are not both numbers still share a cell.
