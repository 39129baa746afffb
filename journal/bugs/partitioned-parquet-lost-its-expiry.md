# A partitioned Parquet export lost its expiry

**Found by** a model, with a script on release 0.4.0.

**How it showed.** `export/expires_at=2020-01-01/part-0.parquet` was imported with no expiry and no warning.

**Cause.** Writers move a partition's column into the path, which was never read.

**Fix.** Each folder `NAME=VALUE` is held to the rule for an ignored column, so one that may end its documents is refused.

**Test.** `TestAPartitionThatMayEndItsDocumentsIsRefused`.
