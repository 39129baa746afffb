# Blurred, collapsed and unfilled text was served

- **Found by** a follow-up of leads, which a model ran. The files were written by hand, and not compared in a browser or in Word.
- **It showed** with `filter: blur(4px)`, a `<col>` with `visibility: collapse`, Word's `noFill` letters, and black letters on the pattern `pct100`. White letters on that pattern were dropped.
- **Cause.** The readers knew none of these.
- **Fix.** Such text may not be seen, so its sentence is left out with a warning. A pattern's colour is mixed into its fill. The readings of earlier releases stay as they were.
- **Test.** `TestHTMLLeavesOutWhatIsBlurredOrInACollapsedColumn`, `TestWordLeavesOutLettersWithoutAFillOrOnAFullPattern`.
- **Cost.** Text that is blurred only until a script or the pointer clears it is left out too.
