# Pale grey on the grey highlighter was served

- **Found by** an independent check of the readers' fixes, which a model ran.
- **It showed** with D9D9D9 on `lightGray`.
- **Cause.** Against Word's C0C0C0 it has just enough contrast.
- **Fix.** Text must stand out from CSS's paler grey too.
- **Test.** `TestWordDoubtsPaleGreyOnTheGreyHighlighter`.
- **Cost.** Such files get a warning.
