# Legible sentences of a PDF were left out

Found by a model that tested the file readers with the script `pdf-plain-sentences-are-doubted`. Sentences with a ligature in a translucent box went, as did some under a faint watermark.

**Cause.** PDFium leaves the boxes of ActualText in the space of their form XObject. A watermark counted as overprinting.

**Fix.** Those boxes are taken through their form's matrix. A word whose faintest letter is much fainter overprints nothing. Taking its strongest letter failed, since a letter's box may hold its neighbour's ink.

**Tests.** `TestPDFPlacesALigatureInAForm`, `TestPDFKeepsTextUnderAFaintWatermark`.

**Cost.** The words of a page with text in a form are read twice. A watermark's own words are still left out where text crosses them, with a warning.
