# A hold missed the parts of a file that had a twin

- **Found by** the check of holds and audit, which a model ran.
- **It showed** when a version that was written during the hold was destroyed by the next edit.
- **Cause.** A transfer was recorded only for sentences with one giver.
- **Fix.** Every giver is linked, and holds follow every link. See [the options](../links-between-files.md).
- **Test.** `TestEachTwinIsRecordedAsTheGiverOfAPart`.
- **Cost.** A held file's hold also reaches files that copy one rare clause of it.
