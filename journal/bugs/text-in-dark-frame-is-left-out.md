# Text in a dark frame was left out

- **Found by** an independent check of [a fix](html-currentcolor-bar-is-served.md), which a model ran. No release had it.
- **It showed** with an inner frame, a white layer over a black one, and `color-scheme: dark`.
- **Cause.** Padding, the order of layers and the scheme's own ink weren't read.
- **Fix.** A shadow must reach past the padding, a gradient must be the whole background, and a dark scheme's ink is pale.
- **Test.** `TestHTMLLeavesOutWhatIsBlackedOutHoweverItsGroundIsPainted`.
- **Cost.** None.
