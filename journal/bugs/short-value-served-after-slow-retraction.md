# short-value-served-after-slow-retraction

**Found by** the journal's own list, which a model ran.

**How it showed.** A short value that repeated a retracted chunk was served until the fingerprints were taken.

**Cause.** Only phrases were in doubt during a debt.

**Fix.** All values are in doubt. A read compares them with the retracted text, and withholds all if it can't.

**Test.** `TestShortValuesAreWithheldUntilTheyAreChecked`, `TestMetadataIsWithheldUntilItCanBeChecked`.

**Cost.** A read of a document in debt waits up to two seconds. Shards still index its short values, so a filter with `not` can confirm a guess meanwhile.
