# A black box on a scan hid nothing

- **Found by** the check of file readers, which a model ran.
- **It showed** as an account number that was served from under a black box.
- **Cause.** Any contrast in a letter's box was taken for its mark. An OCR letter's box reaches past the black one.
- **Fix.** OCR's words need upright strokes in the lower half of their line. A covered word leaves a gap and a warning. See [the options](../what-a-reader-sees.md).
- **Test.** `TestPDFServesASentenceWholeOrNotAtAll`.
- **Cost.** Each PDF page is drawn twice more.
