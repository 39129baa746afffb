# An emptied file stopped its whole share

A model found it.

**How it showed.** A text file was emptied in place. Every later pass failed with "giver and taker are the same", and the share closed after `--max-lag`. No release had this.

**Cause.** A file that gives no text counts as gone, and by its identity as staying. So it was suspected of being its own twin.

**Fix.** It is passed over there.

**Test.** `AnEmptiedFileHoldsUpNothing`, in `e2e/connect/moves_test.go`.
