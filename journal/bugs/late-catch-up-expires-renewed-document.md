# late-catch-up-expires-renewed-document

**Found by** the check of recovery, which a model ran.

**How it showed.** An expiry that was lifted here came back with an unrelated retraction.

**Cause.** The whole record counted as later.

**Fix.** The expiry goes by its own revision. See [catching up late](../catching-up-late.md).

**Test.** `TestALateCatchUpKeepsOrNamesEveryWrite`.

**Cost.** None.
