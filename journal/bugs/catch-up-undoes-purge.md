# catch-up-undoes-purge

**Found by** the check of recovery, which a model ran.

**How it showed.** Catch-up copied in a kept version of a document that had been purged here.

**Cause.** A purge covered only the numbers that this cluster knew.

**Fix.** It covers the old cluster's versions and later ids too, unless they are held. See [catching up late](../catching-up-late.md).

**Test.** `TestALateCatchUpKeepsOrNamesEveryWrite`.

**Cost.** None.
