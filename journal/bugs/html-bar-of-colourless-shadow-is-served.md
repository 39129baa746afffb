# Text under a shadow without a colour was served

- **Found by** an independent check of a changed test, which a model ran.
- **It showed** with `box-shadow: 0 0 0 2em inset`, and with a black gradient that has `no-repeat` or a colour beneath.
- **Cause.** I narrowed the rule too far for [Bootstrap](bootstrap-tables-are-left-out.md), and changed a valid test case to fit.
- **Fix.** The case is back. Such a shadow has the text's colour, and only a size, a place or another layer makes a gradient partial.
- **Test.** `TestHTMLLeavesOutWhatIsBlackedOutHoweverItsGroundIsPainted`.
- **Cost.** None.
