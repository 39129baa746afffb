# sync-before-import-walls-folders-own-team

- **Found by** an independent check of the walls for folders' revocations, which a model ran.
- **It showed** when a subfolder left a folder with a revoked viewer, and the sync moved its team's row before the import. The team lost it.
- **Cause.** The old place's present viewers stood for those who had been able to read it.
- **Fix.** [Those walls were undone](../revocations-of-folders.md), with their keys and tests. No release had them.
