# A table's columns shifted on its next page

- **Found by** the check of file readers, which a model ran.
- **It showed** where some columns were empty on that page.
- **Cause.** Columns came from one page's words.
- **Fix.** A page's first table takes the columns of the last before it, if it keeps to some of them. A page that fills only one column is still read as plain lines. See [the options](../what-a-reader-sees.md).
- **Test.** `TestPDFTablesKeepTheirColumnsInAnyOrderAndOverPages`.
- **Cost.** An unrelated table that lines up may gain empty cells.
