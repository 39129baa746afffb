# A Parquet expiry with a zone of its own was postponed

**Found by** a model, with a script on release 0.4.0.

**How it showed.** pyarrow writes a zoned timestamp as INT96 in UTC. The import asked for `--zone`, and with the column's own it served expired text for hours.

**Cause.** Only Spark's keys in the footer were taken to mean UTC.

**Fix.** So is a zone in the file's Arrow schema.

**Test.** `TestAnINT96ThatHasAZoneIsNotShiftedByTheOperators`.
