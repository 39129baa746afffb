# An export dropped a lowered clearance

Found by the model that made exports carry revocations.

**How it showed.** The first sync of the cluster that imported the export raised the clearance again.

**Cause.** The export had no row for that pin.

**Fix.** It has `higher_level_revoked`. A plain level by hand wouldn't do, since it could raise a clearance that was lowered meanwhile, so the store takes the lower of the two (`at_most`).

**Test.** `TestAnExportCarriesLoweredClearances`.

**Still open.** An export has no row for the folders with ends that a document has left.
