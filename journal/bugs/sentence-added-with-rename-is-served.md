# A sentence that a retracted file gained as it was renamed was served

Found by a model, while mending [an edit of a retracted file](sentence-added-to-retracted-file-is-served.md).

**How it showed.** A retracted file was renamed and gained a sentence in one import. That later moved to another file, which served it.

**Cause.** A load marked only the edits of an id that was retracted before.

**Fix.** A load marks all new text of a file that is retracted as a whole, from its first version on. If only a question keeps it retracted,
the store gives those marks the paths of that retraction, so they end with its release, wherever they have passed. That covers a later edit under a question too.

**Test.** `TestWhatARetractedFileGainsAsItIsRenamedIsHeldBackUntilARelease`.

Two tries had the gateway leave out the marks that might outlast a release. The twin of releases failed both: the first held back too much, and the second too little.

**Cost.** A retracted file that is renamed stores one more page of marks.
