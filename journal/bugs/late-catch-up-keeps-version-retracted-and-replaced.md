# A late catch-up kept a version that was retracted and replaced

- **Found** as what [an earlier fix](catch-up-keeps-retracted-chunk-for-auditors.md) left.
- **It showed** as a version that auditors read in the restored cluster, though the old one had retracted it whole and replaced it.
- **Cause.** The old cluster's record has the revision of its last retraction, but not which version that was.
- **Tried first.** `trimCopies` dropped our copy if the old cluster had none, but had a later version and a retraction. The script passed.
  But where the old cluster kept no versions and had retracted only the next one, it erased the auditors' copy of a version that nobody had retracted.
- **Wrong guess.** That the record would have to name the versions. The survivor's history already does.
- **Fix.** `retractedVersions` reads that history since the backup, and only if a put here has kept a copy.
- **Test.** `TestACatchUpKeepsAsMuchOfAVersionAsTheOldClusterDid`, with the id `all/there/here`.
- **Left.** Where the survivor's history no longer has the retraction, the copy stays until it lapses. A guess may not erase.
