# A retraction by condition erased a version that never matched

Found by an independent check of the core, run by a model.

**How it showed.** A claim was reopened after the command had listed it, and was retracted all the same.

**Cause.** The retractions had no `expected_version`.

**Fix.** They name the version that matched. On a conflict the unchanged documents are retracted, and the others are left to the next listing.

**Test.** `TestARetractionByConditionSparesWhatHasCeasedToMatchSinceItWasListed`.

**Not tried.** A document may also leave a `--folder` after the listing. That is in the other store, so no version guards it.
