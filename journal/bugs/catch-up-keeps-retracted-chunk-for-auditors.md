# A catch-up kept a retracted chunk for auditors

- **Found by** an independent check of restores and catch-ups, which a model ran.
- **It showed** with `--keep-superseded`, when a chunk was retracted after the backup and its document was then corrected.
  After a catch-up without index disks, auditors read the chunk, though nothing was held.
- **Cause.** The kept version was made from the backup's text, whatever the old cluster's copy lacked.
  A put in the restored cluster, before the catch-up, also copied the backup's text whole.
- **Fix.** A copy lacks the chunks that the old cluster's lacks, and the title and values that repeat them. One that a put
  made here is replaced likewise, or dropped if that version is retracted whole, unless the document is or has been held here.
- **Test.** `TestACatchUpKeepsAsMuchOfAVersionAsTheOldClusterDid`.
- **Left.** A copy made here stays whole, until it lapses, if this cluster's history no longer tells that nobody held it.
  A version that the old cluster retracted whole and then replaced was [mended later](late-catch-up-keeps-version-retracted-and-replaced.md).
