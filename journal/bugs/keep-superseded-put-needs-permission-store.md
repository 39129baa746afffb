# keep-superseded-put-needs-permission-store

**Found by** an independent check, which a model ran.

**How it showed.** With `--keep-superseded` and the permission store down, a load that changed nothing was refused, and so was a correction. Release 0.1.2 took both.

**Cause.** A kept version is dated by the clocks of both stores, and the date was fetched whenever a named document was stored.

**Fix.** It is fetched only if the put supersedes a live version that no hold keeps.

**Test.** `TestALoadThatKeepsNothingNeedsNoPermissionStore`.

**Cost.** The correction is still refused while the permission store is down. That is the price of a date that one wrong clock can't set.
