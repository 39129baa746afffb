# late-export-withdraws-row-that-a-later-batch-has-given

**Found by** a model that tested the gate for feeds.

**How it showed.** A batch repeated a numbered line. An earlier export that lacked the row came late, and withdrew it.

**Cause.** A repeated line with a `source_version` wasn't dated, but absence goes by date alone.

**Fix.** Each line of a batch is dated.

**Test.** `TestABatchThatRepeatsALineIsRemembered`.
