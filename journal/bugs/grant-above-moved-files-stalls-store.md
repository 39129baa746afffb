# grant-above-moved-files-stalls-store

- **Found by** an independent check of the walls for folders' revocations, which a model ran.
- **It showed** when 2,000 files had left a folder with 200 revocations: an unrelated grant above them held up the permission store for seconds.
- **Cause.** One entry weighed every revocation again for each file beneath the grant.
- **Fix.** [Those walls were undone](../revocations-of-folders.md), with their keys and tests. No release had them.
