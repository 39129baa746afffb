# Text under a bar of its own colour was served

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** with `background: currentColor`, a black gradient, a wide inner shadow and `brightness(0)`.
- **Cause.** Only a background's named colour counted as the ground. A gradient made it unknown, which counted as legible.
- **Fix.** `repaint` gives the ground that those paint. A gradient with a size is passed over, since links are underlined that way.
- **Test.** `TestHTMLLeavesOutWhatIsBlackedOutHoweverItsGroundIsPainted`.
- **Cost.** The first fix [hid Bootstrap's tables](bootstrap-tables-are-left-out.md) and [framed text](text-in-dark-frame-is-left-out.md).
