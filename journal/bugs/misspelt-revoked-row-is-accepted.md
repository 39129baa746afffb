# A revocation's row for a misspelt name was accepted

Found by an independent check of clients and connectors, run by a model.

**How it showed.** `doc:claim,viewer_revoked,user:Ana` loaded with exit 0, and ana read on.

**Cause.** The check of names never read those rows.

**Fix.** It does, and an export has a `known` row for each name that only a revocation has.

**Test.** `TestARowThatRevokesAMisspeltNameIsRefused`.
