# A narrow black box hid nothing

- **Found by** the check of file readers, which a model ran.
- **It showed** as a number that was served when a twentieth of its height showed.
- **Cause.** Any contrast in a letter's box was taken for its mark.
- **Fix.** A word is seen only if drawing it changes the page's picture, in colour. A letter must mark most of its height, or its sentence is left out. See [the options](../what-a-reader-sees.md).
- **Test.** `TestPDFServesASentenceWholeOrNotAtAll`.
- **Cost.** Each PDF page is drawn twice more.
