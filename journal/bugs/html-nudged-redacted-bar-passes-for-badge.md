# html-nudged-redacted-bar-passes-for-badge

**Found by** an independent check of the readers, which a model ran.

**How it showed.** A name was served from under a grey REDACTED bar with `margin-left:-2px`, or one whose content was `\200b`.

**Cause.** Any margin counted as a move aside, and the digits of an escape as a label.

**Fix.** The margin must be half the width of the box or more, and escapes are decoded.

**Test.** `TestHTMLTellsABadgeFromABar`.

**Cost.** Text beside a badge with a smaller margin, or with only an escaped symbol, may be left out. A grey bar that a transform centres is still missed.
