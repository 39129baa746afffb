# Parquet's months and durations were stored as bare integers

- **Found by** an independent check of the file readers, which a model ran.
- **It showed** as the month 2026-03 stored as "674".
- **Cause.** Only the file's Arrow schema says what those integers mean, and nothing read it.
- **Fix.** A column with a duration, a pandas period or an interval at any depth is refused. The schema is read with the FlatBuffers library; Arrow's own would have brought many more modules for one field.
- **Test.** `TestCountsOfTimeAreNotTakenForNumbers`.
- **Cost.** Such a column needs `--ignore-column`, or strings.
