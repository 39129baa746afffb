# An export lost a person's level beneath a feed's

A model found it, in a check of release 0.4.0.

**How it showed.** In the cluster of an export, lifting a feed's level 3 uncovered no level 1. So it went for ends.

**Cause.** An export had no pins of restrictions.

**Fix.** It has those of levels and ends, with what lies beneath them, once the upgrade is finalized.

**Test.** `TestAnExportHasWhatLiesBeneathAFeedsLevelOrEnd`.
