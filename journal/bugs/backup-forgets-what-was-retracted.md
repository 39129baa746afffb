# backup-forgets-what-was-retracted

- **Found by** the journal's own list, which a model wrote.
- **It showed** as edits held back for good after a restore.
- **Cause.** The snapshot came before the fingerprints.
- **Fix.** As for [the heading](backup-holds-retracted-heading.md). Text that was both put and retracted after the backup, and never marked, still counts as unknown.
- **Test.** `TestABackupMarksRetractedTextItself`.
- **Cost.** As there.
