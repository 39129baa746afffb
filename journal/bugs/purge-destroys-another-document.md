# purge-destroys-another-document

**Found by** the check of holds and audit, which a model ran.

**How it showed.** A file was renamed and deleted, and an unrelated file took the name. Purging the first id erased that live document, unnamed. Purging a merged file also dropped its host's earlier versions.

**Cause.** Nothing said whether an id still had the same file, or from which version.

**Fix.** A put over a vacant id records whether it is the same file, may be, or is another. A purge covers ranges of versions, is refused where a guess leads to a live document, and records the others that it covered. See [links between versions](../links-between-versions.md).

**Test.** `TestANamesakeIsNoPlaceOfTheFile`, `TestAPurgeErasesNoLiveDocumentByAGuess`, `TestAPurgeOfAMergedFileLeavesItsHostsEarlierVersions`.

**Cost.** A purge of an old id whose file was edited as it moved now needs a retraction of the new id first. A purge is `unavailable` until the upgrade step has ended.
