# A table that was drawn upwards lost its empty cells

- **Found by** the check of file readers, which a model ran.
- **It showed** as an excluded peril that read like a covered one.
- **Cause.** Rows were taken in the order drawn.
- **Fix.** Three or more lines that climb the page, two of them with columns, are turned round. See [the options](../what-a-reader-sees.md).
- **Test.** `TestPDFTablesKeepTheirColumnsInAnyOrderAndOverPages`.
- **Cost.** None.
