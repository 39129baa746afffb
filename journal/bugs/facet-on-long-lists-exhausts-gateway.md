# A facet on long lists exhausted the gateway

An independent check of the index, run by a model, found it. Eight searches took it past 5 GB.

**Cause.** Nothing bounded or charged a listing's different values.

**Fix.** A shard lists at most 250,000, and the gateway charges their memory to the lane before it counts them. A search with more is refused, but only if the user may see all the documents that have them.

**Test.** `TestOnlyVisibleValuesAreTooManyForAFacet`.
