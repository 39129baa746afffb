# A long PDF page lost words

- **Found by** the check of file readers, which a model ran.
- **It showed** as "is covered" where the page said "is not covered".
- **Cause.** Every page was drawn 1,200 pixels long, and a word under 3 pixels was taken for unseen.
- **Fix.** A long page is drawn at about 100 pixels to the inch, up to 24 million pixels. A tiny word is doubtful. See [the options](../what-a-reader-sees.md).
- **Test.** `TestALongPDFPageKeepsItsWords`.
- **Cost.** The largest pages take about 300 MB to draw.
