# A sync of only revocations was refused

**Found by** a tester of moves and loads, run by a model.

**How it showed.** An export that had nothing else was said to have no rows.

**Cause.** The check counted rules, and a revocation is none.

**Fix.** It counts revocations too. Such a file still needs `--max-removals` if its source has rules, since a cut may leave just those rows.

**Test.** `TestAnExportOfOnlyRevocationsLoads`, in internal/ingest/importer.
