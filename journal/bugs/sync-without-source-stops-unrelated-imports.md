# sync-without-source-stops-unrelated-imports

**Found by** a model that tested the gate for feeds.

**How it showed.** After a sync without `--source`, an unrelated file with an earlier date loaded none of its new documents. The gate had brought this.

**Cause.** The export's date spoke of every id of the default source, which is anybody.

**Fix.** It speaks only of the ids that this source has had.

**Test.** `TestASyncWithoutASourceOutdatesOnlyItsOwnIDs`.
