# hire-in-two-nights-is-walled-from-moved-files

- **Found by** an independent check of the walls for folders' revocations, which a model ran.
- **It showed** when a hire's memberships came in two syncs. He could read both folders, but not a file that had moved between them.
- **Cause.** He counted as new to the revoked group only in the request that added him.
- **Fix.** [Those walls were undone](../revocations-of-folders.md), with their keys and tests. No release had them.
