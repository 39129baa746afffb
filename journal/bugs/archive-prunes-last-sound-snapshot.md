# The retention deleted the last sound snapshot

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as an archive that couldn't be restored.
- **Cause.** It didn't read the snapshot that it kept.
- **Fix.** It reads that first, falls back to an earlier one, warns, and takes a new one.
- **Test.** `TestTheRetentionKeepsASoundSnapshot`.
