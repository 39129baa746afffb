# Brackets in a PDF's right-to-left text were mirrored

**Found** by an independent check of file formats, run by a model.

**Cause.** PDFium gives a bracket to whichever word it is drawn next to in the stream, and names its shape.

**Fix.** A bracket goes to the nearer word, and its side of that word says whether it opens or closes.

**Test.** Two cases of `TestPDFOrdersRightToLeftTextByWhereItStands`, and the finder's script on a page that Chromium printed.

**Still open** around digits and Latin words, as an independent check of the fix found. That needs the whole line put in order by the bidirectional algorithm.
