# Bootstrap's tables were left out

- **Found by** an independent check of [a fix](html-currentcolor-bar-is-served.md), which a model ran. No release had it.
- **It showed** on every table of a page with Bootstrap 5.3's styles.
- **Cause.** Each cell has a wide inner shadow, whose colour is a variable set to `initial`. A shadow with no colour was given the text's.
- **Fix.** A shadow is a ground only if it names its colour.
- **Test.** `TestHTMLLeavesOutWhatIsBlackedOutHoweverItsGroundIsPainted`, whose case of a shadow without a colour now names one.
- **Cost.** Text under a shadow that names no colour is served, as it was in 0.1.2.
