# Bootstrap's tables were left out

- **Found by** an independent check of [a fix](html-currentcolor-bar-is-served.md), which a model ran. No release had it.
- **It showed** on every table of a page with Bootstrap 5.3's styles.
- **Cause.** Each cell has a wide inner shadow, whose colour is a variable set to `initial`. A shadow with no colour was given the text's.
- **Fix.** Only a shadow without a variable gets the text's colour. My first fix gave it to none, [which leaked](html-bar-of-colourless-shadow-is-served.md).
- **Test.** `TestHTMLLeavesOutWhatIsBlackedOutHoweverItsGroundIsPainted`.
- **Cost.** None was seen.
