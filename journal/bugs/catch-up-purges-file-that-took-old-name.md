# A catch-up purged the file that had taken an old name

- **Found by** an independent check of archives and restores, run by a model.
- **It showed** as an innocent document that was erased, with a receipt for a purge that nobody had made.
- **Cause.** The record that says up to which version a purge covered an id was read as a purge of the whole id.
- **Fix.** Such an id is purged only if the restored version is among those covered, and isn't an earlier file that the old cluster still serves. Otherwise only its kept versions go.
- **Test.** `TestARepeatedPurgeSparesTheFileThatTookAnOldName`, `TestARepeatedPurgeSparesTheFileThatHadANameBefore`.
- **Left.** If the purged file left its id after the backup, that id is purged here, so a file that took it afterwards needs `--reinstate`.
