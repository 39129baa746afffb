# A label over a line was taken for struck out

- **Found by** the check of file readers, which a model ran.
- **It showed** as a heading that vanished from a divider.
- **Cause.** Nothing asked whether the line shows.
- **Fix.** A line strikes a letter out only where it marks the page's picture. See [the options](../what-a-reader-sees.md).
- **Test.** `TestPDFServesASentenceWholeOrNotAtAll`.
- **Cost.** Each PDF page is drawn twice more.
