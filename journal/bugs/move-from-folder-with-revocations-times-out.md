# move-from-folder-with-revocations-times-out

- **Found by** an independent check of the walls for folders' revocations, which a model ran.
- **It showed** when 21,000 files left a folder with 600 revocations: every import timed out.
- **Cause.** Each moved file loaded and tested all of the folder's pins.
- **Fix.** [Those walls were undone](../revocations-of-folders.md), with their keys and tests. No release had them.
