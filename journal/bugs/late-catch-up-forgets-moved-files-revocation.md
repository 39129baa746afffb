# late-catch-up-forgets-moved-files-revocation

- **Found by** an independent check of the walls for folders' revocations, which a model ran.
- **It showed** when a file left a folder that bob was revoked from, the cluster was restored and caught up late, and a feed gave the new folder to all staff. Bob read it.
- **Cause.** A grant that comes after the move isn't weighed against the old folder's revoked viewers, with or without a restore.
- **Not fixed.** [A fix by walls was undone](../revocations-of-folders.md). It missed this case too.
