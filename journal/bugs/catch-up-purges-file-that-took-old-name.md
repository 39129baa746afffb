# A catch-up purged the file that had taken an old name

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as an innocent document that was erased, with a receipt for a purge that nobody had made.
- **Cause.** The record that says up to which version a purge covered an id was read as a purge of the whole id.
- **Fix.** Such an id is purged only if the restored version is among those covered. Otherwise only its kept versions go.
- **Test.** `TestARepeatedPurgeSparesTheFileThatTookAnOldName`.
- **Left.** The record doesn't say where the covered versions begin. If the purged file took the id after the backup, the id's earlier text is purged too.
