# Syncing a `viewer_revoked` row ended that very pin

**Found by** a tester of moves and loads, run by a model.

**How it showed.** The feed's next file let the revoked user in.

**Cause.** The sync took the grant for one that the file lacks, which is how a source agrees to a revocation.

**Fix.** A row that the files revoke is no missing one, whether its grant is stored or held back.

**Test.** `TestARowThatRevokesDoesNotEndItsOwnPin`, in internal/ingest/importer.
