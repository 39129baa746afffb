# backup-during-catch-up-loses-retractions

**Found by** an independent check of the operator's tools, which a model ran.

**How it showed.** A backup had half of a catch-up, and a later catch-up passed over the other half.

**Cause.** Catch-up dates its records by its start.

**Fix.** A backup refuses to overlap one. A whole retraction of the same text is carried whatever its date. See [catching up late](../catching-up-late.md).

**Test.** `TestAWholeRetractionIsCarriedWhateverItsDate`; the refusal has only its script.

**Cost.** No backup during a catch-up.
