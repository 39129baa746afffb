# A released standby denied earlier readings

An independent check of the operator's reports, run by a model, found it. `audit who --from` said that nobody saw a document, and exited with 0.

**Cause.** The old cluster's trail was searched only for times before this cluster's own history, which for a standby overlaps the old one's service.

**Fix.** `picket release` records its time. A range that begins before it is searched in the old trail too, or is named as unknown.

**Test.** `TestARestoredClusterVouchesForNothingThatItCannotKnow`.
