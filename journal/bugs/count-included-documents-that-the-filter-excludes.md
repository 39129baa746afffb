# A count included documents that the filter excludes

**Found by** a model, with a script on release 0.4.0.

**How it showed.** Beside retractions, `status not eq closed` counted up to 617 documents where there were 3, and listed "closed" in its facet.

**Cause.** Shards are told to let a document pass a negated clause while its values are withheld. If those were cleared before the search's last snapshot, the count took the shard's word for it.

**Fix.** The count doubts every document that the shards were told to let pass, and holds it to the filter itself.

**Test.** `TestACountHoldsADocumentThatShardsLetPassToTheFilter`.
