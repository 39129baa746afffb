# A listing was lost after five seconds

**Found** by an independent check of the core, run by a model. The last folder's viewers filled a page.

**Cause.** The gateway reads ahead to the end of one bucket, and the store took that for the end of the listing.

**Fix.** A scan has ended only if the request names the buckets that it began with.

**Test.** `TestReadingAheadDoesNotEndAListing`.
