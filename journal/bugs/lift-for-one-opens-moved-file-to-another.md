# lift-for-one-opens-moved-file-to-another

- **Found by** an independent check of the walls for folders' revocations, which a model ran.
- **It showed** when a file left a folder that ana and bob were revoked from, bob's wall was lifted, and a feed put ana in the new folder's team. She read it.
- **Cause.** A membership that comes after the move isn't weighed against the old folder's revoked viewers, with or without a lift.
- **Not fixed.** [A fix by walls was undone](../revocations-of-folders.md). It missed this case too.
