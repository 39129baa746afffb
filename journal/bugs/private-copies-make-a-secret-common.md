# A few private copies made a secret count as a footer

A model found it.

**How it showed.** In the first form of this round's rules for shares, a retracted text that three departments kept copies of was served in an open file. Conversely, one wall hid every letter with the footer on another share.

**Cause.** A sentence was common if files under three sets of rules served it, and only then.

**Fix.** The files must have little else in common, or be many. A common sentence no longer counts as lost by another share. [The figures](../an-unattended-share.md).

**Test.** `AFewPrivateCopiesOpenNothing`, in `e2e/connect/moves_test.go`. `AnotherSharesFooterHidesNothing`.
