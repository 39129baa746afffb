# A map whose only value is null failed an import

- **Found by** an independent check of the connectors, which a model ran.
- **It showed** as "a metadata key has no value".
- **Cause.** A column with one null was skipped, though its key had been read.
- **Fix.** It is read while a key awaits its value.
- **Test.** `TestOddValuesOfMetadataAreKept`.
- **Cost.** None.
