# file-moved-back-into-revoked-folder-stays-hidden

- **Found by** an independent check of recent fixes, which a model ran.
- **It showed** when a file was moved out of a revoked folder and back: its wall against all staff kept out the folder's own clerk.
- **Cause.** The wall that stood for the revocation was carried like any other.
- **Fix.** [Those walls were undone](../revocations-of-folders.md), with their keys and tests. No release had them.
