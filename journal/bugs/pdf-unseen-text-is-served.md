# White digits and a false ActualText were served

- **Found by** the check of file readers, which a model ran.
- **It showed** on a form's ruled line, and behind a row of crosses.
- **Cause.** Any contrast in a letter's box was taken for its mark. PDFium reads an ActualText in place of the letters.
- **Fix.** A word is seen only if drawing it changes the page's picture, in colour. An ActualText that is longer than a ligature must be what its letters spell. See [the options](../what-a-reader-sees.md).
- **Test.** `TestPDFServesASentenceWholeOrNotAtAll`.
- **Cost.** Each PDF page is drawn twice more.
