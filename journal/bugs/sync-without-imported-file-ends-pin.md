# A sync without an imported file's rows ends their pins

- **Found by** a follow-up of a reported lead, which a model ran.
- **It showed** when a file of six rows was imported, synced with only its header, and then synced whole. A revoked user read again. The pin held if one row was left, or the file had been synced before.
- **Cause.** A sync was checked against an imported file's end only if it had some of that file's rows.
- **Fix.** A file without rows is checked against the ends of the imported files of its name, digits aside.
- **Test.** `TestAnImportedFileThatIsCutToItsHeaderEndsNoPin`.
- **Cost.** If the file was honestly emptied, the source's syncs are in doubt for up to 30 days, as they are when a synced file is.
- **Left.** A sync that leaves the file out, or has it under another name or with only new rows, is still not checked against it.
