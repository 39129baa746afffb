# Of two Parquet columns with one name, the last won

- **Found by** an independent check of the file readers, which a model ran.
- **It showed** as an expired claim that was served, from a file with two `expires_at`.
- **Cause.** The check for two columns of one field let equal names through, for the leaves of a nested column.
- **Fix.** Top-level names are counted, and a repeated one is refused unless it is ignored.
- **Test.** `TestARepeatedColumnIsRefused`.
- **Cost.** None.
