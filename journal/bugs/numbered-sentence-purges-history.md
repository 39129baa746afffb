# numbered-sentence-purges-history

Found by an independent check of purges and moved clauses, which a model ran.

**How it showed.** A handbook dropped a numbered sentence that a new, short letter had. A purge of the letter erased the handbook's history.

**Cause.** The sentence has two hashes, which passed for several sentences and most of the letter.

**Fix.** No share of sentences lets a purge erase another document's versions. See [asking before erasing](../asking-before-erasing.md).

**Test.** `TestAnActOnAnyIDReachesThePlacesOfItsFileAndNoOthers`, and `TestAPurgeCoversTheGiverOfAPartOnceThatHasLeftIt`.

**Cost.** A purge of a file that was split from another needs `--also` or `--spare`, if that one has kept versions.
