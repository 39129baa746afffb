# Covered text was served

- **Found by** the check of file readers, which a model ran.
- **It showed** as a name that was served from under a labelled box, a picture, a Word shape and a positioned box.
- **Cause.** No reader looked for covers.
- **Fix.** A word is seen only if drawing it changes the page's picture, in colour. Word and HTML aren't laid out, so the text that an opaque shape or box may reach is left out. Still served: text behind a picture or a pale text box in Word, and under a box in HTML that is no sibling of it, or is pale and doesn't fill its parent. See [the options](../what-a-reader-sees.md).
- **Test.** `TestPDFServesASentenceWholeOrNotAtAll`, `TestWordLeavesOutWhatAShapeOrAFlatRowHides`, `TestHTMLLeavesOutTheSentenceThatMayBeCovered`.
- **Cost.** Text near a cover is left out too. A scan whose OCR is ordinary text beneath the picture is refused.
