# HTML that newer styles hide was served

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** as a name that was served from four pages, where Chromium draws a black bar or discs.
- **Cause.** [The reader](html-grey-bar-or-black-column-is-served.md) didn't know `color-mix()`, `light-dark()`, `-webkit-text-security` or an underline's thickness.
- **Fix.** Both functions become plain colours, for ink and ground alike. Masked text is left out. An underline is the ground if it is over half the font thick, and raised as far. The older readings apply none of this.
- **Tried.** Working them out in a dark scheme too closed an ordinary page, since the default ink is taken to be black.
- **Test.** `TestHTMLLeavesOutWhatNewerStylesHide`, and for the other side `TestHTMLKeepsWhatNewerStylesShow`.
- **Cost.** Such colours are doubted as plain ones are: a dark ground under an unknown ink, or white ink on an unknown ground. Every mix is made in sRGB.
- **Left.** Both functions stay unknown in a dark scheme, as does a ground that is mixed from `currentcolor`.
