# catch-up-releases-renewed-hold

**Found by** an independent check of the operator's tools, which a model ran.

**How it showed.** A hold that was placed again before the catch-up was released.

**Cause.** A repeated hold left no trace.

**Fix.** In a restored cluster every hold writes a key. See [catching up late](../catching-up-late.md).

**Test.** `TestALateCatchUpKeepsOrNamesEveryWrite`.

**Cost.** One key for each held document.
