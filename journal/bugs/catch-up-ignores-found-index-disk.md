# catch-up-ignores-found-index-disk

**Found by** the check of recovery, which a model ran.

**How it showed.** A run that was given only an index disk saved nothing, and exited with 0.

**Cause.** Missing held text was known only to a run that read the version store.

**Fix.** It is listed in the store, and every run exits with 1 until it is saved or released. `status` doesn't report it. See [catching up late](../catching-up-late.md).

**Test.** `TestALateCatchUpKeepsOrNamesEveryWrite`.

**Cost.** One record for each missing version.
