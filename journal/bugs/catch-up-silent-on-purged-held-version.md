# catch-up-silent-on-purged-held-version

**Found by** the check of recovery, which a model ran.

**How it showed.** Held text of a document purged here was dropped with exit 0.

**Cause.** A copy that the store ignored counted as saved.

**Fix.** Catch-up reads back what the store has, and names the rest on every run. See [catching up late](../catching-up-late.md).

**Test.** `TestALateCatchUpKeepsOrNamesEveryWrite`.

**Cost.** None.
