# Red on green was dropped

- **Found by** the check of file readers, which a model ran.
- **It showed** as "Flood is covered" for "Flood is NOT covered".
- **Cause.** Pages were drawn in grey.
- **Fix.** A word is seen only if drawing it changes the page's picture, in colour. See [the options](../what-a-reader-sees.md).
- **Test.** `TestPDFServesASentenceWholeOrNotAtAll`.
- **Cost.** Each PDF page is drawn twice more.
