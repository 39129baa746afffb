# HTML that newer styles hide is served

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** as a name that was served from four pages, where Chromium draws a black bar or discs.
- **Cause.** [The reader](html-grey-bar-or-black-column-is-served.md) doesn't know `color-mix()`, `light-dark()`, `-webkit-text-security` or an underline's thickness.
- **Open.** No fix was tried in that follow-up. The script `html-hidden-by-newer-styles-is-served` shows it.
