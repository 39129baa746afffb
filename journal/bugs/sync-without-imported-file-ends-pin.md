# A sync without an imported file's rows ends their pins

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** when a file of six rows was imported, synced with only its header, and then synced whole. A revoked user read again. The pin held if one row was left, or the file had been synced before.
- **Cause.** A sync is checked against an imported file's end only if it has some of that file's rows.
- **Open.** No fix was tried in that follow-up. The script `sync-without-imported-file-ends-pin` shows it.
