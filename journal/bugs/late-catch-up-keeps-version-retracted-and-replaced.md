# late-catch-up-keeps-version-retracted-and-replaced

- **Found** as what [an earlier fix](catch-up-keeps-retracted-chunk-for-auditors.md) left.
- **It showed** as a version that auditors read in the restored cluster, though the old one had retracted it whole and replaced it.
- **Cause.** The old cluster's record has the revision of its last retraction, but not which version that was.
- **Tried.** `trimCopies` dropped our copy if the old cluster had none, but had a later version and a retraction. The script passed.
  But where the old cluster kept no versions and had retracted only the next one, it erased the auditors' copy of a version that nobody had retracted.
- **Not fixed.** A guess may not erase. The record would have to name the versions that were retracted whole.
