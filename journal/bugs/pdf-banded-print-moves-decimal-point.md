# A banded print moved a decimal point

- **Found by** the check of file readers, which a model ran.
- **It showed** as "7 6." for 7.6.
- **Cause.** Letters were kept in the order drawn.
- **Fix.** A letter that is drawn between two earlier ones makes its sentence doubtful. The real file wasn't at hand. See [the options](../what-a-reader-sees.md).
- **Test.** `TestPDFTablesKeepTheirColumnsInAnyOrderAndOverPages`.
- **Cost.** That cell is left out.
