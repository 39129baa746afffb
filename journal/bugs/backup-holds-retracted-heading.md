# backup-holds-retracted-heading

- **Found by** the journal's own list, which a model wrote.
- **It showed** as a retracted heading in a backup, as its document's title.
- **Cause.** The snapshot came before a gateway had checked the title.
- **Fix.** The backup does that check with the gateway's own code, and moves its snapshot past it (`debts.go`).
- **Test.** `TestABackupMarksRetractedTextItself`.
- **Cost.** One more pass over the local copy of the records. A backup fails if such text can't be read for a minute.
