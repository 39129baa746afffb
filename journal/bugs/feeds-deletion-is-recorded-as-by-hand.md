# A feed's deletion was recorded as made by hand

An independent check of the operator's reports, run by a model, found it. `audit changes` and Watch gave `hand` as the source of a line with `"deleted": true`.

**Cause.** A retraction has no field for a source.

**Fix.** The importer names its source in the request id, as a catch-up does. A new field was rejected, since an earlier release's gateway would refuse the retraction for it.

**Test.** `TestAFeedsDeletionIsRecordedAsItsOwn`.
