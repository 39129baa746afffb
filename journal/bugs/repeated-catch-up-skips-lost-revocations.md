# repeated-catch-up-skips-lost-revocations

**Found by** an independent check of the operator's tools, which a model ran.

**How it showed.** After the new permission store went back, a repeated catch-up applied nothing.

**Cause.** Its progress was kept in the other store.

**Fix.** Progress names the history that has it, and is dropped if that has changed. See [catching up late](../catching-up-late.md).

**Test.** `TestProgressIsLostWithItsHistory`.

**Cost.** None.
