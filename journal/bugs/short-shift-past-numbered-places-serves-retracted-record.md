# A short shift past numbered places served a retracted record

- **Found by** an independent check of [repeated shifts](repeated-shift-spreads-wall-night-by-night.md), which a model ran. No release had it.
- **It showed** where each id had a clerk and an extension. A retracted claim moved one place with a new reserve, and was served.
- **Cause.** Words and numbers that stayed at the ids passed for records that stayed. A retracted text leaves no traces to speak for its move.
- **Fix.** No edited record is known to stay if its old id is retracted, in whole or part, or has expired.
- **Rejected.** Trusting only numbers in changed sentences, or loads in which no number stays. An extension may share the claim's sentence.
  And a night that replaces all other claims looks just like one that only updates figures.
- **Test.** `TestNothingThatStaysAtAnIDLetsAClosedRecordIn`.
- **Cost.** A repeated shift [spreads a retraction](repeated-shift-spreads-retraction-night-by-night.md), or a past expiry, to one edited record a night.
- **Left.** Walls, and expiries that are still to come, aren't covered.
  No wall goes between two retracted ids, so reinstating them can serve a walled record. The spread makes such pairs from one retraction.
  Having the importer take those moves for fresh changed nothing.
- **Script.** `wall-stays-behind-between-retracted-ids` shows that.
