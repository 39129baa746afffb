# An empty cluster refused the sync of an export

Found by an independent check of clients and connectors, run by a model.

**How it showed.** With 11 standing revocations, the sync would "remove 11 of 0 permissions".

**Cause.** The cap on removals counted the revocations of grants that weren't there.

**Fix.** It leaves those out.

**Test.** `TestAnEmptyClusterTakesTheSyncOfAnExportWithManyRevocations`.
