# import-before-sync-sheds-folders-revocation

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when a file left a revoked folder for a new one, and the sync that opened that to all staff ran after the import.
- **Cause.** At the move, the new place had no readers to compare.
- **Not fixed.** [A fix by walls was undone](../revocations-of-folders.md).
