# Many keys of metadata took memory that no lane counted

- **Found by** a follow-up of leads, which a model ran.
- **It showed** as 13 s and 786 MiB for 500 results with 16,000 keys each, in JSON. The same bytes under one key took 1 s and 147 MiB.
- **Cause.** A response was charged by its text, and each key takes about 100 bytes more to encode.
- **Fix.** Each key is charged too, so a gateway refuses others while it answers one such search.
- **Test.** `TestASearchIsChargedForEachKeyOfMetadata`.
- **Cost.** Searches over such documents are refused as overload sooner. One alone is [bounded too](many-metadata-keys.md).
