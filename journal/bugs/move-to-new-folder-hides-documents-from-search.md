# A move to a new folder hid documents for a moment

An independent check of the index, run by a model, found it. Answers lacked them, even under `require_complete`.

**Cause.** A slot named its new folder before the view had that folder.

**Fix.** [The same as for retractions](chunk-retraction-hides-other-chunks-from-search.md). It also mends a grant that moves between a folder and its documents.

**Test.** `TestAWriteInTheMiddleOfASearchHidesNothing` and `TestListingsBesideWritesAreWhole`, each under five kinds of write.
