# catch-up-drops-kept-versions-of-spared-file

- **Found by** an independent check of purges, which a model ran.
- **It showed** as kept versions of a spared file that a catch-up left on the old disks, with exit 0. So did those of a file that had only taken the purged one's earlier id.
- **Cause.** Catch-up took every document of which a purge had erased any version, and all that links led to, for purged.
- **Fix.** The purge's record says which documents it spared, and which outlived it. The old cluster's versions count as purged only if they continue a version that the purge covered, and their document wasn't spared (`followOurPurge`). A newer file at another id that the purge did cover may be a different one, so it is named, with exit 1.
- **Test.** `TestAPurgeBeforeACatchUpCoversOnlyItsOwnFile`.
- **Cost.** Two fields in `PurgeRecord`. A purge that an earlier release made has neither, and covers what it did.
