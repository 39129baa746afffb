# revoked-folder-emptied-into-old-open-one-opens

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when all files of a folder moved into an older one that the revoked viewer could read: she read them.
- **Cause.** The older folder passed for the first one renamed, so its viewers counted as having had the text.
- **Fix.** That of [the hidden host](emptied-revoked-folder-hides-its-host-folder.md).
- **Test.** `TestAFolderThatTakesInARevokedOneKeepsItsOwnFilesServed`.
- **Cost.** An older folder that keeps no served file of its own still passes for a rename.
