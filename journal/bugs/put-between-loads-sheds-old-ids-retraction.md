# A put between two loads shed an old id's retraction

- **Found by:** An independent check of the fixes to feeds and fingerprints, which a model ran.
- **It showed:** A remark that was retracted from a feed's old id was served under the new one, if that had been written once without `moved_from`.
- **Cause.** Any later write to the new id passed for having taken the old id's retractions.
- **Fix.** A feed's link records the revision at which a load last inherited over it.
- **Test.** `TestAWriteThatNamesNoOldIDTakesNoneOfItsRetractions`.
- **Cost.** A new field, `MoveRecord.inherited`. A retraction that reached the new id by itself, and was lifted there by a write that
  took nothing from the old id, returns once with the next edit that names it.
