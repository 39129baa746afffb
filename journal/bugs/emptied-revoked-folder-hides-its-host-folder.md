# emptied-revoked-folder-hides-its-host-folder

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when all files of a folder with a revoked viewer moved into a small older one: that one's own files were hidden.
- **Cause.** The plan pairs the two folders, and the store withheld the parent of the second.
- **Fix.** A copy names its `host`, a paired folder that keeps served files of its own. That stays in its parent, and each arrival is judged.
- **Test.** `TestAFolderThatTakesInARevokedOneKeepsItsOwnFilesServed`.
- **Cost.** A lift for each file, not one for the folder.
