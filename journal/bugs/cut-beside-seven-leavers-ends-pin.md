# A cut beside seven honest leavers ended a pin

**Found by** a tester of moves and loads, run by a model.

**How it showed.** The next whole file let a revoked user in.

**Cause.** The note kept only the first eight rows that a night lacked, and honest leavers filled those.

**Fix.** It keeps a short digest of each, up to 128. Beyond that, any row counts as one of them.

**Test.** `TestACutBesideHonestLeaversEndsNoPin`, in internal/ingest/importer.
