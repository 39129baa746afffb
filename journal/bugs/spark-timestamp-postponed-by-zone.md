# Spark's timestamps were read as local

Found by an independent check of loads, run by a model.

**How it showed.** An expiry came five hours late.

**Cause.** Every INT96 was read in `--zone`.

**Fix.** One is in UTC if the footer names Spark.

**Test.** `TestSparksTimestampsAreInUTCWhateverTheZone`.
